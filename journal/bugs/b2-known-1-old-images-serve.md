# Old images of every node served the old state

Ids: b2-known-1
State: fixed with a bucket; narrowed and open without one
Found by: an independent test of the known limits, on 88c8937c

## How it showed

Every machine went back to an old image. After 5 s the cluster confirmed a new caller's writes, and took a revoked token. A bucket helped only if it was up, and the lost writes were over 5 s old.

## Cause

A timer opened the cluster, and the bucket's note was written in the background.

## Fix

By [the rules](../no-timer-says-current.md), a write waits for the bucket's note, and a start waits for the bucket. With none, it waits for the fleet or the operator.

With no bucket, a worker or an operator that has seen no more than the images still opens them. So does a worker that enrols anew. Outcomes that are read while the bucket fails are in no note there, which is [a limit](../histories-that-look-alike.md#old-images-lack-outcomes-that-were-read-while-the-bucket-was-failing).

## Test

In `cmd/twinstep`, three tests that were expected to fail now pass, with the default wait: `TestAnOldImageOfTheWholeMachineConfirmsNoWriteOfANewCaller`, `TestAnOldImageOfTheWholeMachineBringsNoRevokedTokenBack` and `TestAnImageFromBeforeARestoreServesNoNewCaller`. `TestTheBucketShowsAtOnceThatOldImagesLackAnyWrite` and `TestCopiesOfEveryMachineServeOnlyOnceTheFleetOrTheOperatorIsHeard` fail without the fix too.
`TestKnownBugAWorkerThatIsAsOldAsTheImagesLetsThemServeIfThereIsNoBucket` shows what is left.

## Cost

With a bucket, each round of writes costs a put, a listing and a read of each note, and none is confirmed while it is down. A read that shows news costs a put. With none, a cluster whose machines have booted serves no lab until a worker or an operator calls.

## Attempt to break it

An independent tester: After staged power cuts, a worker, a worker on an empty disk, a volunteer and an operator each opened the cluster, and upgrades from five earlier builds opened with and without a bucket. Of 1,728 writes confirmed while nodes and the bucket were killed and paused, none was lost. But an image beside an empty machine served with no witness (b2-rollbacks-1), and three ordinary starts stayed closed (b2-rollbacks-5, b2-rollbacks-7, b2-rollbacks-8).
