# Cached inputs of earlier nights failed a run that fits

Ids: b2-turns-1
State: fixed
Found by: an independent test of this round's fixes, on 1ecf0da2. No release has it.

## How it showed

Seven dropped nights had left inputs of 100 MB in the caches of workers with `--disk 1GB`. A job that rewrites its restart file, and needs about half of that disk, was given back each time.

## Cause

The fix of [fleets-7](b2-fleets-7-rewritten-restart-file-passes-the-disk-limit.md) lends a run more disk only while the worker's directory is within `--disk`. The cache fills all room that is not reserved, and it was counted as taken.

## Fix

Before `lendDisk` (`internal/worker/resume.go`) refuses, it removes the inputs that nothing needs.

## Test

`TestInputsThatNothingNeedsMakeWayForARunThatOutgrowsItsRoom` in `internal/worker` failed first. The find's script passes, with no run given back. Four such jobs on workers with two slots all ended too, after three runs were given back.

## Cost

A later night may have to download those inputs again.

## What else was tried or weighed

Removing only as many inputs as each loan needs would keep more of the cache, for more code on a rare path. Leaving them out of the sum would take the worker past its `--disk`.

## Attempt to break it

An independent tester: Ran only the script again. It passes, with no run given back.
