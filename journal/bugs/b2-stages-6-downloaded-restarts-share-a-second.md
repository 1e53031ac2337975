# After `submit --out`, restarts that were written 2 s apart share a second

Ids: b2-stages-6
State: open
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer (minor), and a regression of lab-15's fix. It is what the old `newest_restart.txtar` caught. A job writes six restarts with `sleep 2` between them. The saved ones have 2 to 4 different seconds, so `stat -c %Y` or Fortran's `STAT` cannot find the newest. The journal's "as at home" does not hold, since a job skips its sleeps. Nanoseconds keep the order. On a busy machine the batch is slow enough, and the script passes.

## Cause

`DateAllAfter` (client/download.go) squeezes the times after the submission even if every input is far older. The newest input's time would be floor enough.

## Fix

None was built. The newest input would be a better floor, but the download lacks its time, and six seconds do not fit after an input that is a second old.

## Test

`check/bugs/open/stages/6-downloaded-restarts-share-a-second.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
