# After an old night was archived, a repeat brought back a removed `STOP`, and replaced a right output

Ids: b2-last-1
State: fixed
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed

The lab removed night 1's `STOP`, and ran night 3. It moved `n1` away, and repeated night 3. All members ran again, found `STOP`, and skipped their work, with exit 0.

## Cause

Each command worked out the members' starts anew from the older folders. With a folder went all that the lab had done in it: removals, modes and edits.

## Fix

A night's memo keeps what it found in the older folders. A folder that has been put away counts as it was when that night last saw it, also if the jobs run again for another reason. An input that came from such a folder does not count as changed.

## Test

`TestArchivingAnOlderNightChangesNothingForOneThatHasRun` and `TestANightThatHasReadAnArchivedOneKeepsItsOutputs`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The memo has a line for each older file that the lab has changed, or that a job was given. A command that lists the lab's folder still runs again when `n1` leaves it.

## What else was tried or weighed

To keep only the removed names would have left the same bug for a `chmod` and an edit. The first fix excused the input itself and not the directories above it, so the second test still failed.

Never to look at the older folders again would also end the refusal of b2-again-6. But a lab that removes `STOP` in order to run a night again would get its old outputs with exit 0. That needs jobs to report the older names that they have found, which was not built.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
