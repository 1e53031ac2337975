# A stamp that `--keep` left out is newer than the restart written after it, so night 2 starts cold

Ids: b2-stages-10
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. Breaks the first promise of docs/nights.md. It is the cost that tables-11's entry admits ("its order ... is still lost"), and the page says "dated at that night's end". `[ restart -nt started ] && read day <restart`, with `--keep restart`. Tuesday computes day 1 again, with exit 0. At home it is day 2.

## Cause

`DateDropped` (called in ensemble/start.go) gives every dropped file the newest time of its night. The record has no rank for it.

## Fix

The record says of each dropped file which kept file was written next, and how many writes later. `DateDropped` dates it that many nanoseconds before that file, for `exec` and for a job of a batch alike. A time that the job has set itself is recorded as it is.

## Test

`TestFilesThatKeepHasLeftOutStayInTheOrderOfTheirWrites`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The record has one more name for each dropped file. The order shows only in nanoseconds. If the lab changes or removes the kept file, those just before it are dated at the night's end, as they were.

## What else was tried or weighed

To record the time of each write would make the output depend on the job's clock.

## Attempt to break it

An independent tester: The script passes, and so did about 40 random chains with --keep, through exec and sweep, against native runs. A dropped stamp that has a kept file's very time, from touch -r, gets another (b2-folders-8). A kept link whose target is dropped comes back as a plain file (b2-folders-3).
