# A worker whose file system cannot sync a directory finishes no job

Ids: break-last10-2, caused by the second fix of core4-6
State: fixed
Found by: an independent tester of the last fixes, on 7528288e

## How it showed

`strace` made each sync of a worker's directories fail with `EINVAL`, which is what a file system says that has no such call. No real one was tried.
The worker connected, ran each job, and gave it back with `sync .../traces: invalid argument`. It gained some suspicion and no verdict, and the batch ended without it. At 50c21cca it finished these short jobs.

## Cause

[Every trace and its directory are now synced](core4-6-power-cut-spares-bad-hardware.md), and any error discards the trace.

## Fix

A worker goes on if its file system says that it cannot sync a directory, both for a short run's trace and for its key. Any other error still counts.

The first fix missed a long run's bookmark, so such a worker still gave back each run at its first save, after about 10 s. That was the worker's last strict sync of a directory.

## Test

`check/bugs/fixed/unsyncable-directory-short-run.sh` and `unsyncable-directory-long-run.sh` beside it each fail without their fix. Both need `strace`.

## Cost

On such a file system, a power cut can still lose a new trace, bookmark or key.

## Attempt to break it

An independent tester, on 511f7650, reran the script, which passes, and found the bookmark. That other errors still count was only read. No real file system of this kind was tried.
