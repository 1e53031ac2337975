# The test of power cuts in an upgrade raced with a compaction

Ids: b3-gate-4
State: fixed
Found by: a run of CI beside other load, on 08a8c497

## How it showed

The race detector failed `TestThePowerMayFailAtAnyWriteOfAnUpgrade`, and the eight tests that ran beside it.

## Cause

The test copies the disk before each write. A compaction had entered that hook just before the test removed it, and read the disk while the test replaced it.

## Fix

The hook is removed under its own lock, and a call that comes later copies nothing. The product is unchanged.

## Test

The test itself.

## Cost

None.

## What else was tried or weighed

Nothing.
