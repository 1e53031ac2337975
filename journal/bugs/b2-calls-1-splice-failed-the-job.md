# `cmd | grep x >/dev/null` failed the job

Ids: b2-calls-1
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

The job failed with "the system call splice, which the jail does not answer". So did `sendfile` to a pipe.

## Cause

When `grep` prints to `/dev/null`, it drains its input with `splice` after the first match. The jail had no such call.

## Fix

`kernel/copy.go` answers `splice`, `sendfile` and `copy_file_range` between files and pipes. A copy with a socket still fails by name.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seed 4. `TestUsualCommandsGiveTheNativeAnswers` compares such pipelines under `pipefail` with a native run.

## Cost

None.

## What else was tried or weighed

To answer EINVAL would have been one line, and `grep` then reads. But Linux does not give that answer, and another program might skip its copy in silence.
