# A repeat kept stale outputs after a file was added on a disk inside `--root`

Ids: b2-images-6
State: fixed
Found by: an independent test of images, roots and a lab that is not root, on 88c8937c

## How it showed

The model read `VENV/data/obs/*`, on a disk of its own. After a file was added, the repeat said that it had the outputs already.

## Cause

The manifest left every listing below a root to the root's digest. That digest does not cover another disk, or a directory whose names could not be stored.

## Fix

The walk that stores a root notes each directory that it leaves out, and the manifest records what is below those like any other path.

## Test

`TestARepeatSeesANewFileInAPartOfARootThatIsNotStored` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester: Removed a file on a disk mounted inside the root. The repeat ran again, with the right result.
