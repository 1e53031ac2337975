# A restore after a start with `--lost` revived a revoked token

Ids: b2-moves-3
State: fixed, with b2-mends-1. A second `--lost` in the place of the restore is still open, as b2-mends-3
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

With no bucket, a token was revoked after a backup, while node 1 was down. Machines 2 and 3 were lost, and `--lost 2,3` rightly ended every token.
The operator then restored the backup on the same three machines. No token ended, and the revoked one worked again, an operator's too.

## Cause

A restore trusts the lists of a majority of the machines whose notes reach its backup. `--lost` keeps the history, so the two new machines counted, though the lists that they stood for were gone.
Nothing off the disks recorded that loss. It was a gap in the fix of K34.

## Fix

The operator's token that such a start makes now has a holder of its own, `after-lost-majority`. Lists keep operators anyway, so no format changes.
A restore whose backup lacks such a token does not count the machines. It also ends that token, so the record stays listed for the next restore.

## Test

`TestARestoreAfterAStartWithLostEndsEveryTokenAgainUnlessItsBackupIsLater` in `internal/coordinator/rollback`. It failed before the fix.

## Cost

Every restore of a backup from before such a loss ends every token.

## What else was tried or weighed

- To go by any token whose holder is `restore` needs no new name. But a restore also makes one if the last operator was revoked, and the next would then end every token with no need.
- The tester proposed to note the term of the loss beside the list, which is a new stored field.
- The test's first leaver was an operator. The survivor lists those as revoked when it ends them, so the test failed for another reason. It is now an owner.

## Attempt to break it

An independent tester: The script passes, and so does a restore after a start with --lost that was killed at its first note. The token is still revived if a bucket was added or made anew after the loss (b2-mends-1), or by a second --lost from the survivor's copy (b2-mends-3).
