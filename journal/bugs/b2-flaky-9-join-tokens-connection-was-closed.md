# A slow test outstayed a stranger's connection

Ids: b2-flaky-9
State: fixed
Found by: a run of CI on a busy machine, on ad7baa09

## How it showed

`TestEveryProcedureBoundsItsRequests` failed after 33 s with "unexpected EOF", under the race detector at a load of about 130.

## Cause

By reading: a node closes a join token's connection after 30 s, by design. The test sent all of that token's calls on one.

## Fix

Each call has its own connection. The same statuses are required.

## Test

The test itself. The failure was not reproduced. An independent reader found the test as strict: with the bound removed, it fails for 41 procedures.

## Cost

None.
