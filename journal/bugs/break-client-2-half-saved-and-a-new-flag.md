# One more flag put the members of an interrupted run a day apart

Ids: break-client-2
State: fixed
Found by: an independent tester of the fixes to the clients

## How it showed

A run that continues in place was interrupted in its download, and typed again with `--trial-time`. It exited 0 with 46 members at day 1 and 14 at day 2.

## Cause

Only the very same command finished the download. Any other threw the memo away, and began from what was there. By the code, so did the same command, if it gave the jobs all of `--out` as one `--file`.

## Fix

Another command exits 3 if it reads the members of a folder in which some inputs have been replaced, and others not yet. One that does not read them may still start afresh.
The same command with the whole folder finishes the download, and exits 3, since it cannot tell what else has changed there.

At first a command that saves in *another* folder was not checked. It now reads the memo above each input, and exits 3 if that run has begun to save, and some member may still have an earlier run's output.

## Test

`TestNoCommandGoesOnFromHalfOfAnInterruptedRun`. Without the fix: `exited 0, not 3`. The reproduction passes. The same test has the command that saves elsewhere, which exited 0 without the second fix.

## Cost

The first command must be repeated as it was. Its inputs in `--out` are read once more.

## Attempt to break it

An independent tester, on 4a34a63, read the fix and reran the reproduction, which passes. No new case was tried.

The second fix: an independent tester, on 8c6bdd8, ran a second night on the good members of a first in which one had failed, and again after that was repeated with a change. Neither was refused. No new interruption was tried.
