# A stamp that `--keep` had left out was older than the restart whose time it had

Ids: b2-folders-8
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The model ran `touch -r restart stamp`. The next night found two times, and exited 0.

## Cause

The record put each file that was left out before or after a kept one.

## Fix

One with the very time of a kept file gets that file's time.

## Test

`TestAStampThatKeepHasLeftOutStillHasTheTimeOfItsRestart`, in `cmd/twinstep`. The tester's script failed before, and passes.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
