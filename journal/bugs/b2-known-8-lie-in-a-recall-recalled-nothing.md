# A lie that was refuted in a recall recalled nothing

Ids: b2-known-8
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

A colluder had a wrong output accepted, lied again in a recall, and never answered. In a step function it got no verdict, so its wrong output passed for good. In an executable `submit --out` saved it before the verdict came.

## Cause

A root that came after acceptance exposed nobody, so that liars could not take turns to keep a batch from ending.

## Fix

Such a root is exposed like any other. Only its penalty differs: its worker's results are held at once, and their runs let other work go first, as they did after a conviction there. The second such lie ranks its party last for recalls, and a worker with no verdict ends no more of them.

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a checker is refuted in a recall". Both of the tester's scripts pass.

## Cost

One more run of each of that worker's results. That goes for an honest machine that drifts in the middle of a recall's run too, as it does in any other run.

## Attempt to break it

An independent tester: Both scripts pass. By reading, a prefix that is refuted in a recall holds nothing until that job closes; the same cause was shown outside a recall (b2-takers-1).
