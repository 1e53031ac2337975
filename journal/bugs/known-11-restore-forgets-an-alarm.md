# After a restore, an output that had an alarm was handed over with exit 0

Ids: known-11, checker-3
State: fixed, since [a restore says what it is](../restore-says-what-it-is.md) and ends every token if no list is left. What follows describes f12b5150.
Found by: the review of 7d183a9, in its reading of the known limits

## How it showed

A lab had seen an alarm, and the operator restored the backup of the night before. `results --out` printed a warning and exited 0 with the wrong
output, and `report` said yes. Python said nothing. A token that had been revoked worked again.

## Cause

The check of history came after the command, and never changed its status. `audit` and `alarms` remembered no checkpoint. Python had no check.

## Fix

Every command that vouches for an output, or shows an alarm, checks the history before and after its work. It exits 1 until `checkpoint --accept`.
Python shares the command line's file, checks the proofs itself, and raises `Rewritten`. A user who never saw the alarm has nothing to compare with.

`token revoke` keeps the records of the cluster's tokens, which have no secret, in a file of its user. `restore` reads that file, and those
that `--revoked` names. It revokes again what the file shows as revoked, and closes invitations again, before any node can start. If that
ends an operator's token, it also adds the file's newer operator tokens, or nobody could get in.

That left a token valid if it was revoked through the API, or by another user, which broke row D55. So in a second fix the nodes keep such lists too
(`internal/coordinator/revoked`). Each writes its own [off its disk](known-44-notes-off-the-disk.md) before it confirms a revocation, and copies it to the bucket, signed.
The restored node gets every node's list with the reports at the vote gate, and reads the bucket's. It changes its ledger before Raft runs, so no node
ever serves the token. A node that is started with `--lost` logs the revocations of its own list before it serves.

## What is left

If every node's machine is lost, there is no bucket, and `restore` is given no list, then the revocation is in nothing that still exists. The restored cluster is then, byte for byte, one
in which the token was never revoked, and which must accept it. So no fix is possible. `TestKnownBugARestoreOnNewMachinesBringsARevokedTokenBack` shows it. The bucket may lack a revocation that was made while it was down, or
took over 2 s. After a lost majority, a node that finds a revocation neither in its list nor [in the bucket](operator3-4-lost-majority-revives-a-token.md) may serve that token until the one that has it is ready.

Two other ways were weighed, and not built. Refusing every token after every restore would shut out every worker and volunteer, and the
operator. Marks could carry the latest revocations, but only a few, and the token would work until the first such mark came.

## Test

`receipts.txtar`, and `LostHistory` in Python. Without the fix, `results --out` went on to list and save the batch. The reproduction prints "results --out exits 1".
`TestARestoreKeepsWhatTheOperatorHasRevokedSince` fails without the note of revocations. With it, the reproduction no longer says that the revoked token reads results.
`TestATokenStaysRevokedThroughARestoreIfAnyMachineOrTheBucketIsLeft` and `TestATokenStaysRevokedWhenItsRevocationIsGivenUpWithADisk` fail without the second fix.
`revoked_and_restored_elsewhere` now passes, as it was.

## Cost

One more call for those commands, and for each page of results in Python. After a restore, an unattended night fails until its user accepts the new history.
A new flag, a file for each operator, and up to two listings of the tokens for each `token revoke`. A token that the same user revoked in a rehearsal is also revoked by a later, real restore.
So is one that was revoked in a rehearsal with the same notes, or with the same bucket and addresses. A revocation waits for two more fsyncs, and for up to 2 s for the bucket. A restored cluster does not start until its bucket answers.

## Attempt to break it

An independent tester, on 03a9e80, reran the reproduction, and restored a backup from before four alarms. `wait`, `job`, `results`,
`receipt` and `submit --wait` exited 1, and Python's `wait`, `results`, `outputs`, `download` and `receipt` raised. Two things remained. If
the node takes over a second to answer, `results --out` saves the files first, and exits 1 afterwards. `status` only warns, and Python's
`status().whole` was still true. The files and `whole` have been fixed since (replica-8).

The fix for revoked tokens came later, and is that tester's. Another independent tester, on 04b07e5, restored a backup on five nodes, and
killed the restored one and one more. The token stayed revoked. But `--revoked` took another cluster's file, and let its operators in (replica-6),
and it set aside every other file, the user's own included (replica-7).

That list also revoked volunteers for good ([operator2-3](operator2-3-restore-revoked-volunteers.md)).

The second fix: an independent tester of the operator's procedures found that a restore took in a rehearsal's list from the bucket ([operator2-8](operator2-8-rehearsal-took-over-a-restore.md)).
Another, on 8c6bdd84, revoked `admin.token` after a backup, and restored that as a user with no list. It stayed revoked, and its successor worked through two more restores, and in a cluster that was founded afresh with `--lost`.
