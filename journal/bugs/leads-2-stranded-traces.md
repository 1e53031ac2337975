# The traces of a batch that could not be checked filled the disks

Ids: leads-2, a twin of liveness-3

State: fixed, but for a fleet whose disks are all filled by older traces, or by one from each of several such batches

Found by: an independent tester of the core

## How it showed

The tester saw once that batches started about one job a minute beside others with `--draw-share 1`, and that `status` gave no reason. That run was not repeated, so its cause is only likely.
In the simulator, with small disks and a party away, a second batch ended no job, and `status` said that the idle workers were busy. With a trusted worker to stand in, it ended.

## Cause

A stranded root was limited by its owner's budget, and not by its worker's disk. Its trace stays until its job closes.

## Fix

While no root of a batch can be checked, it starts no job that would leave a worker less than half of its disk. It may always have one trace there, so that the referee has a root to stand in for.
`status` names disks that are full of traces.

**The second fix** allows that one trace only until the batch has one for each trusted slot, or one in all. So with no trusted worker it fills one small disk, and other batches start on the rest.

**Still open:** as many such batches as there are small disks, or traces from before the party went away. Other batches then wait for the trusted workers or for a `cancel`.
No root can give its trace up, since an honest one must be able to answer.

## Test

`TestABatchThatCannotBeCheckedLeavesDiskForOthers` and `TestABatchIsToldThatTracesFillTheDisks` in `internal/testbed/sim` fail without the fix. `TestABatchThatCannotBeCheckedFillsOnlyOneTinyDisk` fails without the second. For the rest see b2-known-44.

## Cost

On small disks, such a batch has fewer first runs ready when the missing party returns.

## Attempt to break it

An independent tester only read it, on e194e56, and found nothing.

The second fix: An independent tester, on 707707ae, only read it and ran its tests, and found nothing. A job that has lost its first run is not held by the new limit.
