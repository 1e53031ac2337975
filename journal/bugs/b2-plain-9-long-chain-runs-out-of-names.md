# A chain stops once its nights have left 196,608 names in all

Ids: b2-plain-9
State: open
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

Each night wrote 50,000 dated files that `--keep` left out. Night 4 exited 0, and night 5 failed: "its record of the folder makes no sense, or has too many names".

## Cause

A record hands on the names of all older nights, and has a limit. The night that passes it is not told.

## Fix

None yet. Have the script remove old files that it does not need.

## Test

`check/bugs/open/folders/13-long-chain-runs-out-of-names.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing was built. To forget the oldest names would give a wrong listing with no error. To fail the night that passes the limit would lose a right output.
