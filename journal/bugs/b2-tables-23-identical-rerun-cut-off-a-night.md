# A night that ran again with the same output was cut off from its chain

Ids: b2-tables-23
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The lab's removal of Monday's flag was ignored, and to read one of Monday's files was refused.

## Cause

An older folder counted only if it came from the same batch.

## Fix

It also counts if its output has the same digest, which the memo now keeps.

## Test

`TestAnOlderNightStillCountsIfItHasRunAgainWithTheSameOutput`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more digest for each member. A folder with another output still counts as put away.

## What else was tried or weighed

To go by the digest alone would cut off the memos that lack it.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
