# A test of the bucket once waited in vain for an object to go

Ids: flaky-11
State: fixed
Found by: a developer, on 019144e, beside a run of CI

## How it showed

`TestARehearsedRestoreDeletesNothingFromTheRealClustersBucket` waited two minutes for the rehearsal's own objects to go. 138 more runs passed. The failed run's bucket was not kept.

## Cause

It is likely, and not proven. The test restarts its node and drops a batch at once. A node that starts gives the bucket each named blob that it lacks. If the drop and its sweep
come between the two questions, the node stores the output again, and keeps that new object for two hours, as it does any upload that nothing names. Nothing is lost.

With the node held up between the two questions, the test hung in 3 runs of 3. A plain delay of 2.5 s did not do it, since the test then saw the bucket before the object came back.

## Fix

The test waits until the node is ready before it drops. So does `TestADropFreesTheBucketEvenAfterARestart`, which has the same steps. No assertion or limit has changed.

## Test

The test itself. With the node held up in the same way, it now passed in 3 runs of 3.

## Cost

None.

## Attempt to break it

Not yet made.
