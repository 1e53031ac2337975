# `report` said yes after the operator had suspended both owners

Ids: operator2-7

State: fixed

Found by: an independent tester of the operator's commands

## How it showed

Two colluders had six wrong outputs accepted. The operator suspended both owners, and `report` still said `yes`. A quarantine of the two machines gave `check-first`.

## Cause

`report` counted a suspension only if the ledger had made it, for a wrong result.

## Fix

It counts every suspension.

**The second fix.** The tester also noted that `check-first` ended when the operator reinstated a machine. That was first left, but a repair says nothing for the old results. A worker's record now says up to which attempt it
was convicted, quarantined or suspended (`believed_from`), and `report` doubts those results until they are run again. It leaves out a job whose input has been dropped, or nothing could ever clear a chain that was built on it.

A revoked token still does not cause `check-first`, since tokens are also revoked for no fault. `audit --worker` checks its results.

## Test

`TestAReportDoubtsTheResultsOfAnOwnerThatTheOperatorHasSuspended` in `internal/protocol/ledger` fails without the fix. The tester's script passes.
`TestAReportStillDoubtsWhatAWorkerDidBeforeItWasReinstated` fails without the second fix.

## Cost

A quarantine by mistake now takes an audit to undo in `report`, also for the nights that are built on those results. `wait` is not affected. The ledger has a new field, and a report a new standing, `reinstated`.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. Its twin is [break-ledger2-2](break-ledger2-2-report-believes-spared-owners.md).

The second fix: an independent tester, on e194e56, reran the reproduction, which passes. It found a twin: the fix missed a suspension in one lab ([break-ledger3-2](break-ledger3-2-suspension-in-one-lab.md)).
