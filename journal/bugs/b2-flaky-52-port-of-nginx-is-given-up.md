# The tests of the cache gave up a port before nginx took it

Ids: b2-flaky-52
State: fixed
Found by: a reading of CI's scripts for races

## How it showed

It was not seen, and not reproduced.

## Cause

The tests listened on port 0, closed that socket, and gave its number to nginx. Meanwhile the kernel could give the same port to any other test that CI runs beside them.

## Fix

They take the port from `local.FreeAddresses`, which claims it for the life of the process, below the ports that the kernel hands out.

## Test

The tests in `internal/storage/blob/direct/nginx_test.go`, which `deploy/test/stores.sh` runs.

## Cost

None.

## What else was tried or weighed

Nothing.
