# A power cut on a faulty machine spares it its verdict

Ids: core4-6
State: fixed
Found by: an independent tester of the core, on 50c21cca

## How it showed

A machine flipped a bit in a run of under 10 s, committed, and lost power. It came back within two seconds with its key and no trace, and was refuted with no verdict. Under load, a cut soon after enrolment also lost the key.

## Cause

A short run's trace was never synced, by design. The key, and a volunteer's own token, were renamed into place, but their directory was not synced.

## Fix

That directory is now synced.

A second fix syncs every trace, and its directory, before its root is sent.

## Test

`check/bugs/fixed/power-loss-after-enrolling.sh` fails without the fix. It has no case for the token, which the same function writes. `check/bugs/fixed/power-loss-after-a-flip.sh` fails without the second fix. Both need loop devices.

## Cost

One or two more syncs when a worker enrols. Two syncs for each run of under 10 s, whose trace now always reaches the disk.
Run once side by side on a loaded machine, `drill disputes` took 170 s with them and 172 s without, and `drill storm` 90 s and 104 s.
A slow disk shows it. With 100 ms added to each sync of one of two workers, 200 very short jobs took 37 s, against 3 s at 50c21cca. That was run once, with one slot each.

## Attempt to break it

An independent tester, on 4066586b, read the change and ran the key's script again, which passed. It tried nothing more.

Another, on 7528288e, reran the script of the second fix, which passes. A worker on a tmpfs works. On a full one it gives its attempts back, gets no verdict, and works again once there is room.
With 2 s for each sync, its batch of 8 ended without that worker, and nobody was blamed. A worker whose file system cannot sync a directory [then finished no job](break-last10-2-no-sync-of-a-directory.md).
macOS and Windows were not run. On Windows the directory is not synced.
