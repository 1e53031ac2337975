# The same bytes with a new time were another batch

Ids: clients-15
State: fixed, but for a lost directory
Found by: an independent tester of the clients

## How it showed

A night's script copied its inputs into place and ran `submit --out`. When it was run again after a kill, it got `batch "mon" already exists with
other jobs`. And when the cluster had lost an input, a copy from the lab's archive did not bring it back, so the batch stayed parked.

## Cause

The fix of jail-5 put each file's time in its pack, and so in the digests of the blob and of the batch.

## Fix

The time of a single file is now in its mount (see clients-16), and not in its pack. It is no part of the batch's digest.

A directory's pack still holds its files' times. A batch that is given one has a second digest, without them, and a submission that matches
either is that batch.

## What is left

A lost directory's times are lost with it, so a copy with other times is another blob, and cannot take its place. `submit` now refuses, and says to copy
with `cp -a`, or to use a new name. The lab loses no data, but must run the batch's remaining jobs as a new batch. A fix would keep the times in
a second blob beside the contents, which every reader of a mount would have to learn. It was not tried.

A smaller way was tried only as an experiment. From a copy with other times, and a list of the old ones, `pack.Catalogue` made the lost pack again, byte for byte, for 3 files and for 1,000.
The list takes 8 bytes for each name. What is missing is a place for it that outlives the blob, such as the mount of the first job that has the pack, and the coordinator's part in storing the result.
That changes the ledger's records and every task that holds such a mount, and was not built.
`TestKnownBugALostDirectoryIsBroughtBackByACopyWithOtherTimes` shows it. What is left is a refusal by name: no output is wrong, and nothing of the lab's is lost.

## Test

The script `input_times`; without the second digest, `batch "times-new" already exists with other jobs`.
`TestALostFileIsBroughtBackByACopyWithAnotherTime` fails in the same words if a file's time is in its pack.
`TestACopyThatCannotBringALostDirectoryBackIsRefusedWithTheWayOut`. The reproduction prints `ok: the same bytes are the same batch`.

## Cost

A submission reads the names of each directory once more. A batch's record has 32 more bytes. A lab that only touches a file, and
submits under the *same* name, gets the first batch and its results. `exec` does notice a new time.

## Attempt to break it

An independent tester, on 36381b7, submitted a batch again after touching a file, a directory and the files in it. It was the same batch. Other bytes, a renamed empty directory, and two files that had
changed places were each refused as another batch. The reproduction passes.
