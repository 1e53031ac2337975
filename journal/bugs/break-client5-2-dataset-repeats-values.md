# Python's `dataset` gave a member depths that it had not written

Ids: break-client5-2
State: fixed
Found by: an independent tester of the fixes to the clients, on f83be944

## How it showed

One member wrote `sst(t)` and another `sst(t, z)`. In the dataset, the first had its values at every depth.

## Cause

`xarray.concat` repeats a variable along a dimension that it lacks. The fix of [clients3-18](clients3-18-dataset-shares-a-variable.md) compared only names and units.

## Fix

`dataset` raises `Invalid` if a variable has other dimensions in one member. Their order may differ.

## Test

`test_a_variable_with_other_dimensions_is_refused` fails without the fix.

## Cost

Such members need `preprocess=`.

## Attempt to break it

On 6586a969 the first script passed. An independent tester gave `combine` seven pairs of files: with swapped dimensions, a scalar, other sizes, a reversed axis, other types, other scalar coordinates,
and a coordinate that is data in one. Each was joined rightly or refused, three of them with xarray's own `ValueError`.
