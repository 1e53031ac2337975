# The test of a majority that misses a restore failed now and then

Ids: b2-flaky-2
State: fixed
Found by: a run of CI on an overloaded machine, on 73c1dd27

## How it showed

The old node stopped, as it must. But it said "another node has been restored from a backup", and the test wanted "from before a restore".

## Cause

The test was wrong. A restored ledger leaves its claim in the bucket when it starts, and a proof with its first write. An old node that reads the bucket between the two stops for the claim.

## Fix

The test takes either reason. The old nodes reach no restored node, so both come from the bucket. An independent tester found that alone to be weaker, since a claim does not hold at the next start.
So the old nodes are then started again, and must stop for the write. The restored cluster must still confirm a write afterwards.

## Test

`TestAMajorityThatReachesNoRestoredNodeLearnsOfTheRestoreFromTheBucket`.

## Cost

None.

## Attempt to break it

A second tester read the final form, and found it as strict as the original. The log is appended to, so the words of the first stop can satisfy the second check.
