# A dead process of the cache stopped a site for ten minutes

Ids: b2-bytes-8
State: fixed
Found by: an independent test of blobs and caches, on 88c8937c

## How it showed

After 200 s no job had started, and no worker had said why.

## Cause

The slice stayed locked for ten minutes, and workers waited as long.

## Fix

The lock ends after 70 s. A worker gives up a cache that is alive but silent after 160 s, and says so.

## Test

`TestASliceThatStaysLockedIsFetchedAgainByTheCache` holds the lock itself, and failed first. It needs nginx and takes 70 s. The 160 s have no test.

## Cost

Where one slice takes over 70 s, it is fetched again.

## What else was tried or weighed

A shorter `proxy_cache_lock_timeout` would send every waiter across the link at once.

## Attempt to break it

An independent tester: The original script passes with a real nginx whose process is killed. A cache that is alive but silent was not tried.
