# The comparison left its directory behind if the model had made a read-only one

Ids: b2-images-17
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

For a lab that was not root, `/tmp/twinstep-check-*` stayed.

## Cause

Nothing can be removed from a read-only directory.

## Fix

Each directory there is made writable first.

## Test

`TestTheComparisonClearsUpAfterAModelThatSealsADirectory` in `cmd/twinstep` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester: An ordinary user's model sealed a directory on two nights. No directory of the comparison stayed.
