# A named pipe that a script left in its folder hung `exec`

Ids: b2-plain-4
State: fixed
Found by: an independent test of plain use against the last release, on f22bbd51

## How it showed

A script made a pipe with `mkfifo`, used it, and did not remove it. `exec` said "checking the program" for ever, and ignored SIGTERM. 88c8937c does the same.

## Cause

A job's output has the pipe as an empty file. The comparison opened the same name in the run outside the jail, and waited there for a writer.

## Fix

The comparison opens a run's files without blocking (`openLeft`), so a pipe reads as empty.

## Test

`TestANamedPipeThatARunHasLeftIsComparedAsAnEmptyFile` in `cmd/twinstep/internal/outside`. It hung before the fix.

## Cost

None.

## What else was tried or weighed

To call the pipe missing would have refused a command whose outputs are right.

## Attempt to break it

An independent tester: Read the change and ran only the script again. It passes.
