# The same `exec` never mended a batch whose outputs and program were lost

Ids: b2-clients-12
State: fixed
Found by: an independent test of the clients, on 88c8937c

## How it showed

The batch ended while `exec` was not running, and the only node then lost its blobs. Each repeat exited 3, and submitted nothing.

## Cause

A batch counts as parked only for jobs with no result. So `exec` stopped at the blocked recalls.

## Fix

A repeat submits anew each member of an earlier batch whose output is lost and whose recall is blocked.

## Test

`TestARepeatSubmitsAnewTheJobsWhoseOutputsAndProgramAreLost`, in `cmd/twinstep`, fails without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

A command does not do so for a batch that it has submitted itself. Otherwise it would never end on a cluster that goes on losing files.

## Attempt to break it

An independent tester: Its script passes. A repeat after a drop kept the saved outputs; no other loss was staged.
