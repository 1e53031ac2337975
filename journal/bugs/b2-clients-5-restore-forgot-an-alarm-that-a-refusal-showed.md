# A restore forgot an alarm that `sweep` or a refusal had shown

Ids: b2-clients-5
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The lab learned of an alarm from `sweep --after` and a refused `submit`. After a restore, `results --out` handed over the wrong output with exit 0.

## Cause

`sweep` remembered no checkpoint. Nor did any command that exited 2, on the guess that it had shown nothing.

## Fix

A command checks history whenever a node has answered it, whatever its status. `sweep`, `run`, `pause`, `resume` and `cancel` now do so too.

## Test

`TestNoCommandPassesAnOutputWithAnAlarm` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

One more call in those commands.

## Attempt to break it

An independent tester: Ran the first script, which passes. A plain sweep and run --program still ended at once while the node was stopped.
