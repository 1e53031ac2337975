# The comparison with Linux failed under a bare init

Ids: b2-flaky-8
State: fixed
Found by: a run of CI, on a7b89eec

## How it showed

`TestRandomCallsAreAnsweredAsInLinux` failed in CI, and passed in every shell. Linux answered `getsid` with 0, and the jail with an ID.

## Cause

The test's fault. The native run inherited the test's session. That has the ID 0 if no ancestor has called `setsid`, or if its leader is outside the PID namespace.

## Fix

The native run starts a session of its own. Every answer is still compared.

## Test

`unshare -pf --mount-proc go test -run TestRandomCalls ./internal/sandbox/jail/whole` failed for 40 seeds, and passes.

## Cost

None.

## What else was tried or weighed

`Setsid` in the Go test works too, but does not compile for Windows.
