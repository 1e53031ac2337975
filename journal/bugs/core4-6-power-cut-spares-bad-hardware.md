# A power cut on a faulty machine spares it its verdict

Ids: core4-6
State: open for the trace; fixed for the key. It gives no wrong answer, and blames nobody
Found by: an independent tester of the core, on 50c21cca

## How it showed

A machine flipped a bit in a run of under 10 s, committed, and lost power. It came back within two seconds with its key and no trace, and was refuted with no verdict. Under load, a cut soon after enrolment also lost the key.

## Cause

A short run's trace is never synced, by design. The key, and a volunteer's own token, were renamed into place, but their directory was not synced.

## Fix

That directory is now synced.

**Not built:** a sync before each commitment, or one for several. It would put a wait for the disk into each of the night's short runs, and there was no time to measure that under load. It is left to try.
Meanwhile the machine is treated as a silent liar is. Its root is refuted, and all of its results are recalled.

## Test

`check/bugs/fixed/core4-6-key.sh` fails without the fix. It has no case for the token, which the same function writes. `check/bugs/core4-6.sh` shows what is left, and is expected to fail. Both need loop devices.

## Cost

One or two more syncs when a worker enrols.

## Attempt to break it

An independent tester, on 4066586b, read the change and ran the key's script again, which passed. It tried nothing more.
