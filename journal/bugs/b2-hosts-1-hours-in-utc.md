# With no zone files, `--hours` silently used UTC

Ids: b2-hosts-1
State: fixed
Found by: an independent test of unusual hosts, on 88c8937c

## How it showed

With `TZ=Asia/Tokyo` in a small container, the worker ran in its owner's working day.

## Cause

Go takes UTC for any `TZ` that it cannot load. That includes a misspelt name, and a POSIX rule such as `JST-9`.

## Fix

The zones are built in. `--hours` is refused under a `TZ` that still cannot be loaded, unless that means UTC. The error says what to set.

## Test

`TestHoursAreNeverTakenInUTCForWantOfAZone` in `internal/worker`. The find's script, which hides the zone files, passes.

## Cost

The binary grows by about 450 KB, by the package's documents.

## Attempt to break it

An independent tester: The script passes. Of 16 values of TZ, paths, names with a colon, an empty one and UTC0 are taken, and POSIX rules and unknown names are refused with the cure.
