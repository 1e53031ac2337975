# An older night's directory was lost in silence after an upgrade

Ids: b2-anew-1
State: fixed
Found by: an independent attempt to break the fix of b2-upgrades-1, on 123415d1

## How it showed

88c8937c ran two nights, of which the first wrote `mesh/grid`. The third, after the upgrade, made a new grid and exited 0.

## Cause

The check looked only for a miss of the file's own name, but a lookup ends at the missing directory.

## Fix

A miss of a directory above it counts too, unless last night's output has that directory. The limits of b2-upgrades-1 remain.

## Test

`TestANightWithNoRecordGoesOnOnlyAsTheLabSays`, in `cmd/twinstep`. This fix has since given way to [one refusal](b2-upgrades-1-first-night-lost-older-files.md).

## Cost

A right chain is asked once if it makes a directory that only an older night has filled.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Ran only the script again. It meets the refusal.
