# After the upgrade, a finished `exec` ran all its jobs again

Ids: b2-downloads-11
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

88c8937c had run `exec --file in=n1`, where `n1` was another exec's folder. The repeat said that `n1` had changed.

## Cause

The old digest of that folder covers its `.twinstep-exec.json`, which jobs no longer get.

## Fix

If the digests differ, it is computed again with those files. If that matches, the memo takes the new digest.
Jobs that were given a `.stale-*` folder still run again, on purpose: they may have read wrong outputs in it.

## Test

`TestAnExecThatAnEarlierReleaseGaveAnotherOnesRecordIsNotRunAgain` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

An input that has really changed is read once more. If the other exec has rewritten its memo since, the jobs run again, as on 88c8937c.

## Attempt to break it

An independent tester: Its script was run again, and passes. Three nights that 88c8937c had finished were repeated, and none began a new trial.
