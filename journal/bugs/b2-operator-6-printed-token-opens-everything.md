# The token that `restore` prints became an operator's without need

Ids: b2-operator-6
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

Any operator's token had been revoked after the backup. `admin.token` still worked after the restore, and so did the printed token, which the manual said opens nothing.

## Cause

It was added whenever an operator was revoked again, even if others were left.

## Fix

It is added only if the ledger refuses a revocation for want of another lasting operator, and the log says so. A start with `--lost` uses the same code. There, such a revocation used to be dropped in silence.

## Test

`TestARestoreAddsOnlyTheOperatorsOfTheLatestLedger` in `cmd/twinstep` fails without the fix. The tester's script passes, with the manual's sentence in place.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. A token that had replaced admin.token worked after a restore, except as in b2-rollbacks-3.
