# A stamp that `--keep` left out is newer than the restart written after it, so night 2 starts cold

Ids: b2-stages-10
State: open
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer. Breaks the first promise of docs/nights.md. It is the cost that tables-11's entry admits ("its order ... is still lost"), and the page says "dated at that night's end". `[ restart -nt started ] && read day <restart`, with `--keep restart`. Tuesday computes day 1 again, with exit 0. At home it is day 2.

## Cause

`DateDropped` (called in ensemble/start.go) gives every dropped file the newest time of its night. The record has no rank for it.

## Fix

None was built. The jail would have to record which kept file was written next.

## Test

`check/bugs/open/stages/10-dropped-stamp-is-newer-than-the-restart.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
