# After a drop, `results --out` left an output with an alarm in place

Ids: b2-clients-10
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

It exited 1, moved nothing, and spoke only of the drop.

## Cause

The node refuses to list dropped outputs, and the download ended there.

## Fix

For a dropped batch it first moves aside what has an alarm, and then exits 3. It moves nothing else, since those copies are the last.

## Test

`TestNoCommandPassesAnOutputWithAnAlarm` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: Ran the first script, and Python's download after a drop, and both moved the wrong output aside. The command also moves aside a retry's right output of the same name (b2-downloads-2).
