# A script that wrote to `/dev/stderr` was refused

Ids: b2-lab-13
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

The comparison failed with "Permission denied" when TMPDIR was outside `/tmp`.

## Cause

The streams of the run outside are files beside its folder, which Landlock did not let it open again.

## Fix

Those two files may be written and truncated.

## Test

`TestTheRunOutsideMayOpenItsStreamsAgain`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

None yet.
