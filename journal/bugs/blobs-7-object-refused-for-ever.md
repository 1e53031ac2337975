# An output that the bucket refuses for ever is not computed again

Ids: blobs-7
State: fixed
Found by: an independent tester of the fixes to the blobs

## How it showed

The store answered 403 for one output's only object, and no node had it cached. `results --out` kept failing. It showed in one run of one,
and the control passed.

## Cause

A node could not tell such a refusal from wrong credentials, so it reported an outage, and did not call the blob lost.

## Fix

After a 403, the node stores a small object, reads it back, and asks for the first again. If only that one is refused, it counts as rotten. The blob is then
reported as lost after 30 s, and an output is computed again. Nothing is deleted for that, and a blob that can be read again is taken back.

## Test

`TestABlobIsLostIfItsObjectIsRefusedButNotIfEveryObjectIs` fails without the fix. The tester's script printed `the output has been computed again`, and has been removed.

## Cost

Four more requests for each refused read. If a store refuses all its *old* objects, as after archiving them, every output that is asked for or scrubbed is computed again.
A node that crashes during the probe leaves an object of 26 bytes.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed, and a backup then succeeded with the refused object still there. Next the store refused every object that it had, the program's too,
for a short while. The download failed, and worked again afterwards. No object was deleted. A refusal long enough for the program to be called lost was not tried. Nothing was found.
