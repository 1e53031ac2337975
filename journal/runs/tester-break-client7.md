# An attack on the fixes of break-client6-1 to break-client6-4

An independent tester tried them on d9bff624, with one node and two or three workers as separate processes. The faults were a liar and a killed worker.
Each bug's file says what was tried. The finds are break-client7-1 to break-client7-3. The last two show on 00d50ebd too.

## Leads that there was no time for

- A job of a batch file fails as "taking the place of the lab's" if its own file is a link, or lies in a linked folder that the trial has gone through. So it does on 00d50ebd.
- The run outside the jail does not give links their times.
- A repeated `exec` was not tried after a change of the limit on a stack.
