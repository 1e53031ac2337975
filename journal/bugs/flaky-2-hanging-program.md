# A test of a hanging program passed only if its second batch ended within 2 s

Ids: flaky-2
State: fixed
Found by: the review of 7d183a9

## How it showed

`TestAProgramThatHangsDelaysNoOtherBatch` hung in 3 of 25 runs on an overloaded machine.

## Cause

The test was wrong. After 2 s the node settles for an admission test of one step, and the job that hangs then takes a worker's only slot.
The other batch had no second party left.

## Fix

Each worker has two slots. The batch that hangs has one job, so it takes at most one slot of each.

## Test

The reproduction submits the second batch 4 s late. The old test hung with that delay, and the new one passes.

## Cost

None.

## Attempt to break it

An independent tester, on 81179fb, checked the change to the test, and ran the reproduction, which passed. The old test was wrong: a job
that hangs may rightly take a worker's only slot. The assertion is the same. But the test is somewhat weaker, by reading: it would now pass
if the second batch's admission test waited 2 s for the first's. `TestOneLabsHangingProgramsHoldUpNobodyForLong` tests the node's line with
first steps that hang.

The test now has a second case, with one slot each as at first, whose program hangs in its first step. With admission tests set one after another, that case hangs, and the other passes.
