# An old night that was fetched again looked the newest

Ids: b2-tables-7
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

`ls -t` picked Monday's restart on Wednesday.

## Cause

A download dates its files now, and the time of a saved file overruled that in the record.

## Fix

If an older folder's times still have the seal of a download, the record's time counts. Otherwise the lab has chosen them.

## Test

`TestAnOlderNightThatIsFetchedAgainKeepsItsPlaceInTime`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more `stat` for each older file. If the lab fetches a folder again and then edits it too, the seal is broken, and the new times count.

## What else was tried or weighed

To give a second download the old times. That fails if the whole folder had gone.

## Attempt to break it

An independent tester: Its script passes. If the fetched file is then deleted again, the chain is set back as before (b2-stages-12).
