# A paused batch took the disks from an urgent one for good

Ids: b2-rooms-4
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

The disks could not hold both inputs, and the new admission test took over 20 s to set. The urgent batch never ran.

## Cause

The fix of b2-stress-6 put a batch last that had had no run for 20 s. It came forward only with a grant. A grant needs the admission test, which is offered only for a staged batch.

## Fix

A paused batch puts no other last, and stays behind those that are. A batch also comes forward when the worker can sit its first test for it.

## Test

`TestAShelvedBatchComesForwardForItsAdmissionTest` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

Beside a batch that stands still and is not paused, the input may be fetched a second time.

## What else was tried or weighed

Leaving out paused batches alone would keep the hang beside one that cannot start, so the test has both. Never putting a batch last before its test would let one whose test cannot be set keep the disk.
