# An attempt to get honest workers convicted by a program

Tested on 72b7f031, with one node and four workers as separate processes. The scripts of break-jail2-1 to 3 pass. The finds are break-steps-1 to 4 in journal/bugs.
One hostile step function also stopped the node, with a nil pointer in `stakeReplay`, after its own pool had been convicted. A tester of the ledger had found and fixed that line at the same time.

**Real faults are still named.** Each of seven step functions ran 12 jobs, with a liar and a machine that flips bits. They were the example in the documents, the ocean as native code and as a module, Lorenz-96,
C with a nested function and `longjmp`, C++ with exceptions and streams, and Fortran with an internal procedure and internal files. All 88 lies and flips were named at their steps, and no honest worker was.

With the fixes, on c52084e1, the same again named all 70. The batch with the nested function had not ended within the script's 90 s then. Three more tries found it slow, at 6 to 15 s a run, and the one that was read was not stuck.

**Restarts.** A slow step function misused the interface in six ways, one for each job: a static counter, the rounding mode, its place in the batch, and, only after a resumption, a forged mark, a hidden draw or a failure.
Two of four workers were killed seven times each, and resumed ten times. There was no verdict. Three jobs were accepted and three ended unresolved. No whole executable was run with a restart.

**Changed tests.** e194e56a only adds cases to existing tests, and the wider range of members in `as_in_linux` drops none.

## Leads that there was no time for

- The check believes a crash of the checked run. Any other way to make only that run crash is a twin of break-steps-1.
- A batch that runs out of time has its marks written before the run fails. A hostile program could leave a forged one there. If the worker restarts just then, and the repeat does not run out of time, it would convict itself. This was only read.
- No Intel processor was tried.
