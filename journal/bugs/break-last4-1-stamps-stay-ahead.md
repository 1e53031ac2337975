# Stamps stay ahead after the clock is set right, and hide a newer note

Ids: break-last4-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-last3-1, on 019144e5

## How it showed

A lone node kept its notes in `DIR-notes`, and ran once with its clock two hours ahead. The clock was set right, and it confirmed another batch. For one run that folder was missing, as if a volume were
not mounted, so the note of a third batch went beside the configuration. With the folder back, the node was started on a disk that lacked the third batch, and served a caller who had no mark. That showed in 3 runs of 3.
If it was restored while the folder was missing, it refused its *right* disk once the folder was back, in 2 runs of 2.

Neither showed with a right clock, nor without the fix of break-last3-1, so **that fix caused it**.

## Cause

The next stamp follows the latest that was read, even if that is in the file which is about to be replaced. So the stamps stay ahead until the clock has passed them. Before, the next note had the right time.
A run that cannot see that folder stamps by the clock, and its notes lose.

## Fix

A node follows only the stamps in folders other than its own and its spare one, since it writes over those two. The tester proposed it. A note from the fast clock that was left in a third folder still keeps the stamps ahead, as it must.

**That fix has since been replaced.** [The notes are now joined, and no clock orders them](../joining-notes.md). The test is now `TestANoteFromBeforeARestoreDoesNotStopTheRestoredDiskWhenItsFolderReturns`, and the tester's script still passes.

## Test

`TestStampsComeBackOnceAClockIsSetRight` failed without the fix. The tester's script passes, and so does that of break-last3-1.

## Cost

It brings back one case of break-last3-1. See below.

## Attempt to break it

An independent tester, on 141cd9e5, reran the script and that of break-last3-1. Both passed, with and without a restore. Without the fix, this bug's script failed. The fix changed no existing test,
and the package's tests passed 20 times. Only lone nodes were run, with no load and no tmpfs.

The fix misses [three like cases](break-last5-1-unseen-stamp-from-a-fast-clock.md), in one of which a revoked token works again. It also brings back [a case](break-last5-2-stamps-fall-behind-an-unseen-note.md)
that the fix of break-last3-1 had ended. Each needs a clock that was ahead, and a later run that cannot see one of the folders.

The second fix: an independent tester only read it, on 707707ae, and found no fault.
