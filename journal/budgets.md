# A budget in place of an earned window

## The problem

Something must stop one machine from taking a whole batch by claiming a thousand slots under a hundred names. [Windows](windows.md) did that, and grew with confirmed work so that
nobody had to declare a size. But they were a second ledger, with its own command in the log, and they fed the weights of the draw. One owner could also send 3,832 jobs to
trusted replay, because a run that it blamed on the program cost it less than one that it gave back.

## The choice

The operator now declares sizes for [the draw](draw.md), so the same number can be the budget (97faf59†). An owner may have two attempts open for each declared slot. Nothing is earned, and nothing is logged.

Every attempt that comes to nothing keeps its place in the budget for about two more runs, whatever reason its worker gave. If the referee had to re-run steps of it, it keeps that place for a
hundred times as long as those steps took. So a party can cause at most about 1% of its declared size in trusted work.

| question | chosen, and why |
| --- | --- |
| One attempt for each slot, or two? | Two. With one, a worker could not be sent its next run before the last had ended. |
| Should losses be in the ledger? | No. They fade within two runs, and no worker can cause an election. A new leader forgets them. |
| An owner with no declared size? | It counts as 32 slots, so that a first trial works. It no longer grows beyond 64 runs by itself; `status` suggests the command. |
| Volunteers? | Their party's slots are shared evenly, so a large claim gets only what nobody else wants. Names are free, so those who have had no result accepted yet also share one budget, of what the others leave and at least an eighth. |

We did not build the alternatives. [Attacking the draw](runs/attacking-the-draw.md) has the figures for this one.
