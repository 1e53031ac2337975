# A job could not gather a night of 40,000 members

Ids: b2-record-1
State: fixed
Found by: an independent record of clients' calls under faults, on 88c8937c

## How it showed

`submit` gathered again at each try, said "the proposal is too large: 5280431 bytes", and called it safe to repeat. The stated limit is 65,536 outputs.

## Cause

The job lists every source, and must fit one entry of the log, which takes 4 MiB.

## Fix

A proposal that is too large is deflated, up to 32 MiB. What still does not fit is refused as invalid, with the advice to gather in two stages.

## Test

The tester's script, with 14,000 long names, failed before and passes. `TestTheListOfAllThatAJobCanGatherFitsInOneEntry` in `internal/coordinator` has 65,536. It calls a new function, so it was not run on the old code.

## Cost

Such a job's record is several megabytes, and is written at each change.

## What else was tried or weighed

The sources could be logged in several entries, but the ledger would then have jobs that are half staged. A larger entry would hold up the log on slow links.

## Attempt to break it

An independent tester: The script passes. On three nodes with two kills, a job that gathers 14,000 files was run, submitted again, audited, backed up and restored.
