# A file that was put back in an older night's folder was missing

Ids: b2-tables-20
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

After `gzip`, a night and `gunzip`, a mean had two days for three.

## Cause

A name that had left the record was never looked for again.

## Fix

The memo carries the missing files from night to night. One that is back, and whose name nothing else has taken, joins the start.

## Test

`TestTheLabCanTakeBackWhatItHasAddedOrRemovedInASavedFolder`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The memo has an item for each file that the lab has tidied away.

## What else was tried or weighed

To take whatever an older folder holds would bring back files that a later job has removed, and a plot that is saved there would make a finished night run again.

## Attempt to break it

An independent tester: Its script passes. A nested directory that was moved away for one night and put back was found again.
