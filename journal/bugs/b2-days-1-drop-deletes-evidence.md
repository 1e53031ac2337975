# A drop deleted the evidence of a verdict from before an upgrade

Ids: b2-days-1
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

A job with a verdict was open at an upgrade. A day after its batch was dropped, the worker was still convicted, and `evidence` failed.

## Cause

A job kept its input if one of its attempts was at fault. The upgrade had moved the attempts to another list.

## Fix

A verdict takes its own reference to the input and the program, and nothing releases that. An upgrade does so for earlier verdicts. Inputs that have been deleted already cannot come back.

## Test

`TestAVerdictFromBeforeAnUpgradeKeepsItsInputThroughADrop` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

A new field in the record of a blob.

## Attempt to break it

An independent tester: A verdict was given on 88c8937c, and the job ended after the upgrade. A day after its drop, the evidence was the same, byte for byte.
