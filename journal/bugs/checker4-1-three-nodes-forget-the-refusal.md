# Three nodes that a mark had stopped served again after a plain restart

Ids: checker4-1
State: fixed
Found by: the independent check of the promises, on 00d50ebd

## How it showed

Every machine was an old image, notes too. A caller's mark stopped all three nodes. Started again with no flag, they confirmed a write of a caller who had no mark. It showed in 3 runs of 3.

## Cause

Only a lone node recorded the proof. [A cluster did not](core-5-every-disk-old-or-empty.md), since the cure may be another node's disk.

## Fix

A node keeps what the mark says in the file `doubt`. Each later start judges it again, after it has caught up and before it serves. So the node stops until the ledger bears the mark out, or the operator gives `--lost`.
A node that was shown the mark when the others had already stopped, and so could not catch up, keeps it too.

## What is left

By reading, a node that was never shown the mark can serve while it has a majority. The others vote until they have judged the mark, which takes about a tenth of a second after they catch up. The clients show a mark to every node.

## Test

`TestANodeOfThreeThatAMarkHasStoppedStopsAgainUntilTheOperatorDecides`. Without the fix, no node stops at the second start. The tester's script prints `the old disks are still refused`.

## Cost

One small file, which is also written once if a node is cut off while it lags behind a caller.

## Attempt to break it

An independent tester reran the script on 707707ae, which passes. `--lost` ends the refusal, and the file then goes. But images from before an earlier `--lost` [needed it twice](break-storage4-2-lost-given-twice.md).
