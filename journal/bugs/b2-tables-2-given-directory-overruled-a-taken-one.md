# A given directory overruled a taken one of its name

Ids: b2-tables-2
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

`--file INPUT=dir --take INPUT=RESTART` computed day 1 again, with `exec` and with `sweep`.

## Cause

A `--file` at a taken name came last, even if it was a directory.

## Fix

A given directory that has or holds a taken name comes before the takes. Names are cleaned first, so `INPUT/` is `INPUT`.

## Test

`TestATakenDirectoryOverrulesAGivenOneOfItsName`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To put every directory first. But one that is given below a taken name is the more exact wish, and still counts.

## Attempt to break it

An independent tester: Its script passes. The spellings INPUT/ and ./INPUT were refused by name.
