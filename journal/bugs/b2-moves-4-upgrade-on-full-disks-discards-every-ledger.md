# An upgrade on full disks set every sound ledger aside as damaged

Ids: b2-moves-4
State: fixed
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

Three nodes of 88c8937c were stopped cleanly, and the new release first started on nearly full disks. Each said "ledger is damaged: lock held by current process".
With room made, each set its ledger aside, and the advised start with `--lost` deleted all three. That lost 100 accepted results. 88c8937c does the same when it upgrades 93e004dd.

## Cause

An upgrade opens the disk twice: once to look at it, and once to run. The first ignored its error, and left it to the second to say why.
But a write that fails while Pebble opens halts that goroutine for good, with Pebble's lock. The second open met that lock, whose error has no number, and so counted as damage.

## Fix

The first open returns its error, unless the disk was marked as damaged before. And an open that fails keeps the directory's own lock, so that no second one in that process can reach Pebble's.

## Test

`TestAnUpgradeOnAFullDiskStopsTheNodeAndLosesNothing` in `internal/storage/replica`. It failed before the fix.

## Cost

None.

## What else was tried or weighed

The rule that any unknown error is damage stays, since Pebble reports some real damage as plain errors.

## Attempt to break it

An independent tester: The script passes, also with 0 and 200 KiB free. The upgrade went on once there was room.
