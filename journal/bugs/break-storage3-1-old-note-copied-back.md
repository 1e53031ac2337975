# An old note that was copied back hid the newer one

Ids: break-storage3-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-storage2-2, on c713481f

## How it showed

A lone node's configuration was put away while it ran, so its notes moved. The folder was brought back with `cp -r`, and the node was started on an old disk.
It served without a confirmed batch, to a caller who had no mark. It showed in 2 runs of 2. With `cp -rp`, the node refused the disk.

## Cause

Of the notes in several folders, the node took the file that was modified last. A copy is modified when it is made.

## Fix

The note and the node's list of revoked tokens each end with the time at which they were written, and that decides. The list was not seen to fail on real processes.

**That fix has since been replaced.** [The notes are now joined, and no clock orders them](../joining-notes.md). The test is now `TestNoFileHidesAnotherWhateverItsTimeOrItsOldStamp`, and the tester's script still passes.

## Test

`TestAnOldFileThatIsCopiedBackDoesNotHideANewerOne`. Without the fix: `it reads "old"`. The tester's script prints `the node refuses the old disk`.

## Cost

One more line in each file. No release has written them. As before, the choice between two folders relies on the machine's clock.

## Attempt to break it

An independent tester, on 657648a4, reran the script, which passed. With a revocation on each side of the move and the folder copied back, the node served from the right disk and found neither file damaged.
It then refused an old disk, went on under `--lost 1`, and started again without that. A restore from the two lists, and a clock that is set back, were not tried. Nothing was found.
Another set the clock back, and [the old note won](break-last3-1-clock-set-back-between-notes.md).

The second fix: an independent tester only read it, on 707707ae, and found no fault.
