# A lone node that moved to a rehearsal's machine was refused

Ids: break-storage6-2
State: fixed
Found by: an independent tester of the fixes to restores, on 54ee2856

## How it showed

A restore was rehearsed at a spare address, with a write, and shared the bucket. The real node was idle. It then moved to that address with its own disk, and waited as an old one. It showed in 2 runs of 2. Nothing was lost.

## Cause

[The bucket's note](operator3-19-image-from-before-a-restore.md) of another history counted if it had the node's present address, even if the node's history had never run there.

## Fix

The bucket's note of the node's own history must have that address too.

## Test

`TestARehearsalAtAnAddressThatANodeGetsLaterDoesNotCount` fails without the fix. The tester's script prints `the node serves`.

## Cost

If a restore was at a new address, and an old image is then given that address, the bucket no longer stops it. That looks the same as this move.

## Attempt to break it

An independent tester reran the script on 15eefc36, which passes, and the node also served at its next two starts. An image from before a restore at the same address still waited, also if the node had moved there first. Only a lone node was tried.
