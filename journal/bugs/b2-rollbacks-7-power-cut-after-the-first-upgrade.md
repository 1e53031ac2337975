# A power cut just after the upgrade from 7d183a9 locked the operator out

Ids: b2-rollbacks-7
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

With no bucket, the power failed after the conversion. No command of the operator opened the node.

## Cause

That release gave no milestones, so the upgrade counted as the operator's word. But only the run that converted knew of it.

## Fix

Before it converts, the node makes the empty file `no-milestones` in its data directory. Until the first write or outcome removes that, the rule of [rollbacks-5](b2-rollbacks-5-reboot-after-a-restore.md) holds.

## Test

The tester's script, which failed before the fix, passes. `TestAnOperatorNeedsAMilestoneOnlyOnceTheLedgerHasHadOneToGive` in `internal/coordinator/rollback` checks the rule. It calls new functions, so it was not run on the old code.

## Cost

As for rollbacks-5.

## Attempt to break it

An independent tester: Its script was run again, and passes. Lone nodes of four later releases were upgraded in place with no worker. Each served labs only after the operator had called (b2-last-3).
