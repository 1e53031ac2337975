# A copy of one member got the older files of the member that it replaced

Ids: b2-tables-8
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

After `cp -a tue/1 tue/2`, member 2 had the restart of 1 and the old parameters of 2.

## Cause

Older files were looked up under the name of the folder.

## Fix

`exec` finds whose record the folder has, by the digests in the memo. It notes that as `copy_of`, and later nights follow it. If it could be that of several others, a job that reads an older file is refused.

## Test

`TestACopyOfAnotherMemberHasThatOnesOlderFiles`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One digest of a record for each member.

## What else was tried or weighed

A refusal would stop every particle filter. The record alone is not enough, since members that were saved in one instant can have the same.

## Attempt to break it

An independent tester: Its script passes. Two members that were swapped, and a copy of one of those, had the right older files on the later nights.
