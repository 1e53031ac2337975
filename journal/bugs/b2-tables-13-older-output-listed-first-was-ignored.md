# A job failed for want of an older file that it was given

Ids: b2-tables-13
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

It listed Monday's grid before Tuesday's output.

## Cause

Tuesday's record put a name with no contents over the given file.

## Fix

A file that is taken by name, or from an output in the cluster, stands for the older one in either order.

## Test

`TestAJobOfABatchIsGivenAnOlderFileInAnyOrderAndTheNextStillKnowsOfIt`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

A job that lists an old output gets that version, even if a night that it does not list has written another.

## What else was tried or weighed

To let any given file count would bring back the first restart from a directory of the lab's.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
