# A worker whose file system cannot sync a directory finishes no job

Ids: break-last10-2, caused by the second fix of core4-6
State: open
Found by: an independent tester of the last fixes, on 7528288e

## How it showed

`strace` made each sync of a worker's directories fail with `EINVAL`, which is what a file system says that has no such call. No real one was tried.
The worker connected, ran each job, and gave it back with `sync .../traces: invalid argument`. It gained some suspicion and no verdict, and the batch ended without it. At 50c21cca it finished these short jobs.

## Cause

[Every trace and its directory are now synced](core4-6-power-cut-spares-bad-hardware.md), and any error discards the trace.

## Fix

None was tried, since it was found after the last change to the code. `EINVAL` from a directory could be ignored.
The fix of core4-6 stays: its bug spared a faulty machine its verdict on an ordinary disk, while this one loses nothing, blames nobody, and shows in the worker's log. Put `--data` on a local disk.

## Test

`check/bugs/break-last10-2.sh`, which is expected to fail. It needs `strace`.

## Cost

None.

## Attempt to break it

There is no fix to attack.
