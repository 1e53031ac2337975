# An attack on the fixes to `verify`, to subfolders and to the jail

An independent tester ran the real programs at ecb9f614 and 89181bd8, and compared them with native runs and with 50c21cca. Each fix's file says what was tried on it.
It found [break-verify8-1](../bugs/break-verify8-1-published-file-moved-away.md) and [break-verify8-2](../bugs/break-verify8-2-more-links-in-proc.md). No fix had caused either.
The fixes to `verify` and to subfolders only added to the existing tests.

## Resuming

One model had a private mapping with a page that was once writable and one that never was, a shared mapping of the same file, and a read-only page of code on its stack, which it rewrote now and then.
In each of 400 rounds it appended to a file in its home, asked whether its folder has that, and wrote down `clock`, `times`, `time` and the file's time.
One job had an input that was newer than the trial. The other ended with a write to its protected stack. With `--memory-mib 12`, checkpoints are 24 s apart.

On ecb9f614, one of two workers was killed twice with `kill -9`. It logged a resume of both jobs each time. It had been at step 417 or 418 and was at 267 two seconds later, and then went from 574 to 423. It took about 15 steps a second, so it had not begun again.

Each job had the same root on both workers, and the first on the referee too. The first printed what a native run does, and the second crashed on both at its last step, as it should. Nobody had a fault or a drift. This was one run.

## Leads

- In that run both workers missed their deadlines, on a machine with five times as much work as cores. The progress of the one that was not killed stood still for some seconds.
- That model crashed in the run outside the jail, so it was added with a warning and no comparison, as at 50c21cca. It may have been unable to write in its home there.
