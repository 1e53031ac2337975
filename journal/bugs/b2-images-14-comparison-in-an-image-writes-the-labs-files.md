# The comparison in an image could overwrite the lab's files

Ids: b2-images-14
State: fixed
Found by: the fixer of b2-images-9, while trying that fix on the real system

## How it showed

A model in an image wrote to `/mnt/obs`, with `--may-lose`. The jail refused the write, but the comparison replaced the lab's real file. On 88c8937c that needs `--include /mnt/obs`. The fix of b2-images-9 had widened it to every path beside the image.

## Cause

The view was put together below `/tmp`, and entered with `chroot`. Landlock goes by the directories above a mount even beyond a `chroot`, so its rule for `/tmp` covered the whole view.

## Fix

The view is moved to `/` before it is entered. It also leaves out what `--hide` names beside the image, or that advice would have failed the comparison.

## Test

`TestTheComparisonInAnImageChangesNoFileOfTheLabs` in `cmd/twinstep` fails without the fix, also on 88c8937c. `TestWhatIsHiddenBesideAnImageIsMissingInTheComparisonToo` fails without the second part.

## Cost

None.

## Attempt to break it

An independent tester: Overwrote, removed, renamed, touched and changed the modes of the lab's files, directly and through links, in ten layouts with an image and three with a root: as root and another user, in /tmp, /dev/shm and TMPDIR, on a bind mount and with --hide. Also wrote through a link inherited from an earlier night. No file changed, while the first layout lost files on 88c8937c.
