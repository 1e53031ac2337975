# `--file` inside a `--root` in the folder broke the comparison

Ids: b2-images-16
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

`exec --root venv --file venv/etc/tides=...` exited 1 with "file exists".

## Cause

The comparison linked to the root, at a name that the input's directory had taken.

## Fix

It then links to the root's other names, one by one.

## Test

`TestAJobMayBeGivenAFileInsideARootOfItsFolder` in `cmd/twinstep` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester: Gave a file inside a root in the folder, while the job tried to change its neighbours. It exited 0, and the real root was unchanged.
