# After `--keep` had dropped the restart, the next night started cold

Ids: b2-lab-keep
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

With `--keep '*.nc'`, night 2 found no restart, and exited 0.

## Cause

Nothing said that the file had been written.

## Fix

[The record of a folder](../the-folder-that-a-night-leaves.md) has the name and size of each dropped file. A later job may replace it, or add to it and drop it again. It fails by name if it needs the old bytes.

## Test

`TestAFileThatKeepHasDroppedIsNotTakenForMissing`, in `cmd/twinstep`, failed without the fix.

## Cost

The names of dropped files are part of the output.

## Attempt to break it

None yet.
