# A rehearsal on the same bucket locked the operator out of a later restore

Ids: operator2-8
State: fixed
Found by: an independent tester of the operator's procedures, who tried to break the second fix of known-11

## How it showed

A restore was rehearsed at other addresses, on the real bucket. There a trainee got an operator's token, and `admin.token` was revoked. When the real cluster was
later restored, it refused `admin.token`, and had taken the trainee's in. It showed in 2 runs of 2.

## Cause

[That fix](known-11-restore-forgets-an-alarm.md) had the restored node read every list of revoked tokens in the bucket, whichever ledger had written it.

## Fix

A backup names its ledger's history, and a list's key has the history and the address of its writer. A list counts only if it is of the backup's history, or was written at one of
the cluster's addresses, as by an earlier restore of the same backup. The log names the histories that are left out. The signature covers the key.

## Test

`TestARestoreTakesFromTheBucketTheRealClustersRevocationsAndNoneOfARehearsal`. Without the fix the token that only the rehearsal had revoked is refused. The tester's script prints `the real tokens work`.

## Cost

An optional field in a backup's manifest, and a small file on a restored disk. A rehearsal with the real bucket *and* the real addresses still counts as real.
If one backup is restored twice, the second time on new machines at new addresses, what was revoked in between is left out.

## Attempt to break it

An independent tester, on 8c6bdd84, reran the script, which passed. The rest was only read. The sweep and the scrub leave the lists in the bucket alone. Nothing was found.
