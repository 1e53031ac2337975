# `run` confirmed an output that had an alarm

Ids: b2-clients-4
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

A job had inherited an alarm. `run` replayed it on the wrong input, said that the output was the accepted one, and exited 0.

## Cause

It never asked whether the output may be used.

## Fix

It [asks](../usable.md) after the replay, and exits 3 for an alarm or a recall. It still writes `--out`, since a replay is how one studies an alarm.

## Test

`TestNoCommandPassesAnOutputWithAnAlarm` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A script that replays a recalled job now sees exit 3.

## Attempt to break it

An independent tester: Ran the first script, and run with and without --steps on a job that had inherited an alarm through a downloaded folder. Each exited 3.
