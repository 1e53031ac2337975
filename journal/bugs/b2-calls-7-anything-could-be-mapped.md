# A pipe could be mapped, and a read-only mapping could be made writable

Ids: b2-calls-7
State: fixed
Found by: the comparison of random sequences of calls with Linux, on 73c1dd27

## How it showed

`mmap` of a pipe, a socket or `/dev/null` gave zeros. So a model that tries `mmap` first, and reads if that fails, took zeros for its input. An offset inside a page was accepted. `mprotect` made a shared mapping of a read-only descriptor writable, and the writes were lost.

## Cause

`mmap` tested only the access mode, and `mprotect` nothing.

## Fix

They give ENODEV, EINVAL and EACCES, as Linux does.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 1, 67 and 110.

## Cost

None.

## What else was tried or weighed

Nothing else.
