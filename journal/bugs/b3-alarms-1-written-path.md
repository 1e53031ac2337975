# The comparison refused a model that writes its own path

Ids: b3-alarms-1
State: fixed
Found by: a study of twelve real programs, on 810e1c4c

## How it showed

Veros puts the path of its set-up file in each NetCDF file. `exec` exited 1, though all its variables were right.

## Cause

The run outside was in a copy with another path.

## Fix

That run is repeated with the copy mounted at the job's path, and the comparison begins again from it. See [false alarms](../false-alarms.md).

## Test

The script `false_alarms`, with `path` and `depth`. On 810e1c4c both got "twinstep cannot tell why". A wrong number right after the path still fails.
