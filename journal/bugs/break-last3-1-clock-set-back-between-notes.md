# An old note hides a newer one if the clock was set back between them

Ids: break-last3-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-last2-1, on 0ad66644

## How it showed

A lone node ran with its clock two hours ahead, and kept its note beside its configuration. It was stopped, the clock was set right, and `DIR-notes` was made, so the notes moved there.
It confirmed two more batches, and was started on a disk that lacked the last. It served a caller who had no mark, though the new note showed the batch. That showed in 3 runs of 3, and once on the commit before 6cbce3bc.

If the node was restored after the move instead, and confirmed a batch, it refused its *right* disk at the next start, in 2 runs of 2.
Neither showed with a right clock. With notes that stayed in one folder, the node refused the old disk. Only the node's own clock was shifted, by answering its system calls.

## Cause

Of the notes in several folders, `offdisk.ReadFile` takes the one with the latest stamp, and `write` stamps by the wall clock alone. A note that was left behind is never removed.
So it wins until a note is written after the clock has passed its stamp. By reading, the same holds for the list of revoked tokens, which is written far less often.

## Fix

Each file is stamped with the later of the clock and a nanosecond after the latest stamp that was read or written.

**That fix has since been replaced.** [The notes are now joined, and no clock orders them](../joining-notes.md). The test is now `TestNoFileHidesAnotherWhateverItsTimeOrItsOldStamp`, and the tester's script still passes.

## Test

`TestANoteFromAClockThatWasAheadDoesNotHideLaterOnes` failed without the fix. The tester's script passes.

## Cost

After a clock that was ahead is set right, the stamps stay ahead until it has passed them. See below.

## Attempt to break it

An independent tester, on 019144e5, reran the script, which passed with and without a restore. Without the fix, the script and the new test failed. The fix changed no existing test,
and the package's tests passed 20 times. Only lone nodes were run. The fix causes [a new bug](break-last4-1-stamps-stay-ahead.md), if the clock was once ahead and the node later runs without its usual folder.

The second fix: an independent tester only read it, on 707707ae, and found no fault.
