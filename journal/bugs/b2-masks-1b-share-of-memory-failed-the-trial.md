# A model that reserved a share of the memory failed its trial

Ids: b2-masks-1b
State: fixed
Found by: an independent attempt to break the fix of K16, on 55583882

## How it showed

A model reserved a sixth of the memory. On a machine of 125 GiB its trial failed, with "raise --memory-mib". It had passed at 88c8937c.

## Cause

The fix of K16 told it the lab's size, and no longer 64 GiB. But a trial still had only 16 GiB, which is a quarter of the old size.

## Fix

A trial may use a quarter of the lab's memory, if that is more. So the same shares pass as before. If no worker is that large, the wait says what to type, and so does the changelog.

## Test

`TestATrialMayTakeAShareOfALargeMachinesMemory`, in `cmd/twinstep/internal/capture`, failed without the fix. `TestAWaitForRoomSaysWhatToType`, in `cmd/twinstep/internal/show`, has the advice.

## Cost

Such a job needs a worker with that share of the lab's memory, and not of 64 GiB. On a large machine a trial that runs away is stopped later.

## What else was tried or weighed

To tell jobs of at most 64 GiB, always or after a failed trial, needs no larger workers. It was not built, since a later member could again differ from a native run, with exit 0.
