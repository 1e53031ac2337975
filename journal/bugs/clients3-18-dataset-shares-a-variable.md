# Python's `dataset` gave one member's variable, or its units, to all

Ids: clients3-18
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

Only the second member wrote `ice`, and every member then had it. One axis in hours and one in days were joined as hours.

## Cause

`xarray.concat` takes both from the first member.

## Fix

`dataset` raises `Invalid` if the members differ in their variables, or in the units or calendar of one.

## Test

`test_members_with_other_variables_or_units_are_refused` failed without the fix. The tester's two cases are refused.

## Cost

Such members need `preprocess=`.

## Attempt to break it

An independent tester, on f83be944, reran the script, which passes. Members with two calendars raised a `TypeError`, and those with dimensions in another order were joined rightly.
A variable with fewer dimensions was repeated: [break-client5-2](break-client5-2-dataset-repeats-values.md).
