# An output that was larger than a node's disk failed every backup

Ids: b2-nightly-2
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

With a bucket, an output of 80 MB was accepted and downloaded through a node with a disk of 100 MiB. From then on `backup` saved nothing, and `receipt` of that batch failed. 88c8937c has it too.

## Cause

Both first copied the object to the node's disk.

## Fix

A receipt lists a large pack where it lies in the bucket, and each chunk is checked as it is read. A backup whose copy does not fit reads a sound object straight into its stream, and the digest is checked there.

## Test

`TestABackupHasABlobThatFitsOnlyTheBucket` and `TestAListingForAReceiptNeedsNoRoomForAPackInTheBucket` failed first. `TestABlobThatIsLargerThanTheDiskIsReadFromTheBucket` has a rotten object beside the sound one. The find's script passes.

## Cost

A backup reads such a blob up to three times: until the disk is full, to find a sound object, and to send it.

## What else was tried or weighed

Always streaming. A stream cannot be taken back, so each object would be read twice, also where one reading does today.

## Attempt to break it

An independent tester: Backed up, restored and listed two outputs that fit only the bucket, and flipped a bit in one. Each backup passed its check, and the receipt had the true digest before the flip.
