# A batch was confirmed without an input that had been swept

Ids: blobs-5
State: fixed
Found by: a second independent tester of the fixes to blobs

## How it showed

A submission had two inputs. The bucket took the first, and was slow with the second. Three hours passed, by making the files older, and a
sweep ran. `submit` exited 0, and the first input was neither in the bucket nor on the node. It showed in 2 runs of 2.

## Cause

A node makes the inputs durable one by one, and names them all afterwards. The fix of edges-2 protects them only while they are uploaded. From
then on each had two hours, and a try may last that long for a submission of 230 MB.

## Fix

The node's sweeps spare all of a submission's inputs until the call ends (`blobsync.SpreadAll`). Without a bucket, it confirms them to the
other nodes every half hour. With one, it does not count on an unnamed object that another node may delete, but stores its own.

That left two races with a bucket, which were later reproduced. Another node deleted the object that such a submission counted on, if the last batch that
named it gave it up in those hours, or if a sweep kept that node's spare object in place of this one's. In the second fix, a submission that has taken half an hour logs
a pin, as a backup does, so no node deletes a blob's last object. A pin can run out, so it also looks at the end whether each object is still there.

A tester's lead showed a twin: a submission or a retry named its temporary program without storing it, though the last batch that had it may give it up meanwhile.
That program is now stored and kept like an input.

## Test

Without the fix:

- `TestASweepSparesASubmissionThatTheBucketTakesHoursFor`: `an input was swept before it could be named`
- `TestAnotherNodeKeepsABlobThatIsStillToBeNamed`: `0 of 2 copies are left for the entry`
- `TestALongSubmissionDoesNotCountOnAnObjectThatAnotherNodeMayDelete`: `the node of the first try has deleted the only object`
- `TestNoNodeDeletesTheLastObjectThatASlowSubmissionCountsOn`, for both races: `the batch is confirmed, and the bucket lacks its first input`
- `TestASubmissionMakesItsTemporaryProgramDurableLikeAnInput`: `the batch was confirmed without its program`. The test deletes the object itself, since the ledger takes a day to give it up.

The tester's script prints `the bucket has the first input`.

## Cost

A submission that is tried again at another node stores its inputs in the bucket again. Without a bucket, one that takes over half an hour
has the nodes read its inputs again. With one, a drop frees nothing until such a submission has ended. Each `exec` has its program read once more.

## Attempt to break it

An independent tester, on 36fe3e0, reran the script, which passed. On three nodes with a bucket, the node that was storing a slow submission was killed
in one run, and frozen for 12 s in another. The first input then had two objects. Everything was aged by three hours, and a drop asked for a sweep.
Both times the batch was confirmed with both inputs in the bucket. The renewal without a bucket, and what is left above, were only read.

The second fix: An independent tester only read it, on 8c6bdd84, and found nothing. Its pin begins after half an hour, which was not waited for.
