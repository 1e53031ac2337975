# A sweep's job was told that a file which the lab had made again was missing

Ids: b3-chains-1
State: fixed
Found by: reading, while the edits of a sweep were reworked

## How it showed

Monday's jobs removed `obs`. The lab made a new one, which Tuesday's trial did not look at. The members took their defaults, and exited 0.

## Cause

The jail compared a removal only with the program's entry, and there was none.

## Fix

It also looks among the program's stamps. If the lab has another file there, the removal is withdrawn, and a job that asks fails by name.

## Test

`TestASweepIsNotToldThatAFileIsStillRemovedWhichOnlyItsTrialPassesOver`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

It does not work in a folder with over 65,536 names, since the stamps are then incomplete.

## What else was tried or weighed

Nothing.
