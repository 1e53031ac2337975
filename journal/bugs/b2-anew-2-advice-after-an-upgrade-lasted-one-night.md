# The advice after an upgrade lasted only one night

Ids: b2-anew-2
State: fixed
Found by: an independent attempt to break the fix of b2-upgrades-1, on 123415d1

## How it showed

The lab gave the older file with `--file`, as the refusal advised. The next night started cold, and exited 0.

## Cause

A given file is not handed on.

## Fix

The refusal advises only the copy into last night's folder, which lasts. `--file` still passes, and must be repeated each night, as the manual says.

## Test

`TestANightWithNoRecordGoesOnOnlyAsTheLabSays`, in `cmd/twinstep`. This fix has since given way to [one refusal](b2-upgrades-1-first-night-lost-older-files.md).

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Ran only the script again. The bad advice is gone.
