# A drill failed if a recall began while it was downloading

Ids: b2-flaky-54
State: fixed
Found by: repeated runs of `drill chaos` on an overloaded machine

## How it showed

In 2 runs of about 30, such as: "in ocean:night-1: 1 of 8 outputs are recalled, and may yet prove wrong".

## Cause

The client now ends a download with an error if an output that it has handed over has been recalled since. The drills' witness took any error for a failure.
In the run that was read, a cheat with results in that night had just been convicted. That needs no overload, and any drill with cheats could meet it.

## Fix

The witness goes on after a download that ends with nothing but recalls, open or blocked. It has every output by then, and each is still compared with a replay.
It always took an output that was recalled before the download began. An alarm, a lost output and any other error still fail the drill.

## Test

`TestOnlyARecallMayEndADownload` in `internal/testbed/promise`, which failed without the fix. The moment was not forced on real processes.

## Cost

None.

## What else was tried or weighed

To wait until no recall is open would not do, since the next conviction can come at any moment.
