# `retry` exited 3 for good, though every job had its output

Ids: break-client4-2
State: fixed
Found by: an independent tester of the fix of leads-3, on 7f5ba05d

## How it showed

`tue-retry` was cancelled, and `retry tue-retry` got all its outputs. `retry tue` still exited 3, said that some jobs had no sound output, and named the command that had just been run.
**The fix of [leads-3](leads-3-retry-of-a-spent-retry.md) brought that exit status.** With `--wait` it was there before.

## Cause

The command looked only at the batch that it had made before, and not at the retries of that.

## Fix

If those have made every job good, it says that there is nothing to retry, and exits 0, also with `--wait`.

## Test

The batch `wed` in the script `retry`, which failed without the fix.

## Cost

To repeat a retry that has ended badly lists its results, and those of its retries.

## Attempt to break it

An independent tester, on b7856093, only read the change. A batch counts as made good only if every job has a sound output, and an error in listing them is returned.
The script `retry` passed on af9115a4.
