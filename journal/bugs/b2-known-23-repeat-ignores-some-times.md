# A repeat keeps an output that depends on a directory's time

Ids: b2-known-23
State: a limit: [the argument](../wrong-results.md)
Found by: an independent reading of the known issues

## How it showed

`stat -c %Y ..` gave the old time after that directory was touched, and the repeat exited 0.

## Cause

A repeat ignores the times of the folder, of the directories above it, and of `/tmp`.

## Fix

None was built.

## Test

`TestKnownBugARepeatIgnoresTheTimeOfADirectoryAboveItsFolder`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

Both were weighed on paper.

- To run a job again if it has asked for such a time. But `stat` gives the kind and the time at once, and shells and Python call it on those directories. Any new file in the home would then cost a night.
- To give those directories one fixed time. A member that is not compared would then differ from a native run in its first run too.
