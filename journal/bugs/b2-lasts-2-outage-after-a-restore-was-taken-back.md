# After a restore was taken back, a restart without the bucket stops every node

Ids: b2-lasts-2
State: open
Found by: an independent attempt to break the fix of b2-upgrades-2, on b62ace3a. No earlier release has it

## How it showed

A restore was taken back, and the old cluster served. Before any user's write, it restarted during an outage of the bucket. When that returned, every node stopped. One more start cured it, and nothing was lost.

## Cause

Only a write stores the note that says that the restore was taken back (`cover` in `rollback/fence.go`). A start that could not read the bucket looks like one from before the restore.

## What was tried

Nothing. The fix of b2-upgrades-2 stays, because without it a replaced cluster stops the restored one.

## Test

`check/bugs/open/lasts/2-*.sh`, which is expected to fail.
