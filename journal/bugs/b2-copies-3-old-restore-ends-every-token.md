# `--lost` revokes every token, if such a restore was taken back under 88c8937c

Ids: b2-copies-3
State: open
Found by: an independent attempt to break the fixes of restores and damaged copies, on 4de5de28

## How it showed

Under 88c8937c, a restore on spare machines ended every token, and was taken back. After the upgrade, the next `--lost 3` revoked the lab's and the operator's tokens.

## Cause

Since the fix of b2-restores-1, `--lost` reads every ledger's list in the bucket. That release stored one for a restore that had confirmed nothing.

## Fix

None was built. We kept the fix of b2-restores-1, since a revoked token that works is worse. The lists of a restore that was taken back could be left out, if they can hold no confirmed revocation of their own.

## Test

`check/bugs/open/copies/3-old-taken-back-restore-ends-every-token.sh` is expected to fail.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
