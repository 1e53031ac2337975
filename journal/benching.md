# Benching a machine that drifts

A machine that often [drifts](drift.md) wastes runs, so it gets no work until it passes admission tests again. "Benched" is now one of the reasons for the standing [`limited`](three-standings.md).
The figures were taken on a very busy machine.

The rate was a moving average over 8 runs, and a machine was benched past one half. On paper a machine that drifts on a fifth
of its runs is benched rarely and soon back. On real processes it was not soon back: of two, one had done 684 runs to the
other's 1,043, and was benched when the batch ended. We did not trace that one, but the rules show how it can happen. It
needs three passes in a row from a stock of eight tests that came in a fixed order, and each failure doubled the wait for
good. Now the order is random, a pass takes a doubling back, and the average is over 16 runs.

| drift rate | benched in 400 runs, average over 8 (bc594d7) | over 16 | runs on real processes, 4,000 jobs, four machines each |
| --- | --- | --- | --- |
| 0 | | | 1,186 to 1,216 |
| 0.2 | 2 times | never | 952 to 972, all active at the end (a drifting rehearsal is slower) |
| 0.7 | 60 | 28 | 0 to 131, all benched |
| 1 | 119 | 56 | none: they never pass admission |

The middle columns readmit at once (`go test ./internal/ledger -run Benching -v`). The price is that a machine that starts
to drift on every run wastes 11 runs, where it wasted 6.
