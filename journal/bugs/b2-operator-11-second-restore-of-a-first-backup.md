# A second restore of a 7d183a9 backup let a revoked owner back in

Ids: b2-operator-11
State: fixed
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

The first restore lapsed every join token. After a second on that machine nothing lapsed, and a revoked owner enrolled a worker.

## Cause

That backup names no history, so the notes of any history counted, and those of the first restore did.

## Fix

For such a backup, a machine counts only if it has run exactly one ledger that no restore began, and did not begin with `--lost`.
We first counted no machine at all. That ended every token of a cluster that had been upgraded in place, which the script of operator-4 showed.

## Test

`TestOnlyAMachineThatRanTheFirstLedgerRemembersABackupThatNamesNoHistory` in `internal/storage/replica` tests the new rule, and does not compile without it. The tester's script passes.

## Cost

The bucket alone no longer keeps the tokens of such a backup.

## Attempt to break it

An independent tester: The original script passes. We tried no other second restore of that release's backup.
