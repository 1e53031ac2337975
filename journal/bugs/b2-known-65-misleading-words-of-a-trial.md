# A trial gave misleading advice

Ids: b2-known-65
State: fixed in part
Found by: an independent reading of the manual

## How it showed

A `--keep` that matched nothing was followed by advice on limits. A large file that was overwritten during a trial gave "a chunk is missing".

## Cause

Every failure in the jail got the same advice. The chunks of large inputs are read from the lab's files, and one that has changed counts as missing.

## Fix

The advice names no limit, since the reason names the flag if one is the cause. A missing chunk on this machine is reported as an overwritten file.
The file is not named. What `worker status` says of a follower is another matter.

## Test

`TestAKeepThatMatchesNothingIsNotBlamedOnTheLimits`, in `cmd/twinstep`, was expected to fail before. `TestAFileThatIsOverwrittenDuringATrialIsNamedAsTheCause` is in `cmd/twinstep/internal/capture`.

## Cost

None.

## What else was tried or weighed

Nothing.
