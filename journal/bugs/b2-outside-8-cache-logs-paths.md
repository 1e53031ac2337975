# A cache with a full disk logged secret paths

Ids: b2-outside-8
State: fixed
Found by: an independent test of what the code assumes of S3, OCI and nginx, on 88c8937c

## How it showed

With a path from the log, `curl` got an input of a lab.

## Cause

nginx logs a failed write at the level `crit`, with its request.

## Fix

The configuration logs only `emerg`, and keeps 1 GB free.

## Test

The original script passes on a full disk. It is now `check/bugs/fixed/cache-logs-secret-paths.sh`.

## Cost

Sites must copy the configuration again. nginx no longer reports such a write.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: The script passes on a full disk, with no path in the log. Nothing else was tried.
