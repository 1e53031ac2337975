# An older file was forgotten once a job had been given it

Ids: b2-tables-12
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

Thursday's `sweep --after` ran with the default parameters, and did not fail by name.

## Cause

A single given file replaced the record's item, and was not handed on.

## Fix

An output's file that is given in the place of an older one keeps that one's item.

## Test

`TestAJobOfABatchIsGivenAnOlderFileInAnyOrderAndTheNextStillKnowsOfIt`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To hand on every single file would give a record to each output of a job that only reads another's file.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
