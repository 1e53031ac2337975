# `submit --out` saved an output that had lost a file during the night

Ids: b2-clients-1
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The lab ran `find . -name '*.nc' -delete` while the command waited. It exited 0, and a member lacked its `sst.nc`.

## Cause

An output that was fetched early lay unpacked in a hidden folder, and was later renamed unread.

## Fix

It is read again before the rename, and fetched anew if its bytes, modes or times have changed. A new folder is hidden during the last download too, so its files' names, sizes and times are compared once more before it gets its name. That second check has no test of its own.

## Test

`TestAnEarlyOutputOutlastsAnInterruptionAndIsCheckedBeforeItIsNamed` in `client` fails on 88c8937c. The script that first showed the bug passes.

## Cost

An early output is read twice more, and any other once. This was not timed.

## Attempt to break it

An independent tester: Ran the script that first showed it, which passes. Did not try other ways of changing an early output.
