# An attack on the last fixes of the jail

An independent tester ran the real programs at d7e9bb40, 94cc51f5 and 001cbb4a, and compared them with native runs and with 50c21cca. Each fix's file says what was tried on it.

It found [break-jail8-1](../bugs/break-jail8-1-restart-in-the-home.md) and [break-jail8-3](../bugs/break-jail8-3-dot-dot-from-the-home.md), which a fix had caused, and the older
[break-jail8-2](../bugs/break-jail8-2-realpath-of-own-executable.md), [break-jail8-4](../bugs/break-jail8-4-realpath-of-a-descriptor.md), [break-jail8-5](../bugs/break-jail8-5-directories-of-proc.md) and [break-jail8-6](../bugs/break-jail8-6-empty-datatypes.md).

## Disputes

One model had private and shared mappings, a read-only page of code on its stack, and files in its home. It read three clocks, and every other member looked up its user.
On 94cc51f5, 8 members ran on two honest workers and four liars, who lied at the steps 2, 9, 17 and 24. All four were convicted, at those steps in the five verdicts that were read. No honest worker had a fault or a drift, and all 8 printed what a native run does.

In another run of 14 members, most of which began before the trial, an honest worker was killed every four seconds. None was blamed. Its log showed no resume from a checkpoint, so that was not reached.

## Leads

- After `exec` had cured 2 of 4 failed members, it said `4 of 9 outputs are missing`. Two were. It exited 3, as it should.
- A model that prints `clock()`, and differs from its native run for another reason too, was refused for `constants` that the jail `takes for instructions`. So it was at 50c21cca. The reason seems to be wrong.
- Not attacked: the check for masked stores (jail-21), and what a trial notes of its own files in subfolders.
