# The report and an audit overlooked a quarantined finisher

Ids: b2-recalls-2
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

A trusted worker with the first machine's fault finished a lost check, and was quarantined. `report` said `yes`, and `audit --worker` found nothing to audit.

## Cause

The root belongs to the lost attempt, so both took it for that machine's word alone.

## Fix

A finisher is one of a root's takers ([one rule](../who-took-the-steps.md)). The report believes it only while it is still trusted with the job.

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a trusted finisher is quarantined". The tester's script passes.

## Cost

`report` also asks for an audit of what a worker had finished before `workers untrust`.

## Attempt to break it

An independent tester: Its script passes. No other input was run.
