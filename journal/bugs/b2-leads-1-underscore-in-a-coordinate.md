# Python's `dataset` read the value `1_12` as 112

Ids: b2-leads-1
State: fixed
Found by: an independent test of the clients, by reading

## How it showed

Members called `run=11_2` and `run=1_12` both got the coordinate 112, with no error. A value such as `2024_01` became 202401.

## Cause

`int` and `float` read Python's own literals, in which an underscore separates digits. They also take the digits of other scripts.

## Fix

A column becomes numbers only if all its values are made of ASCII digits, signs, points and exponents.

## Test

`test_only_what_is_written_as_a_number_becomes_one`, which failed first.

## Cost

Such a coordinate is now text. `parameters=` gives it any value.

## What else was tried or weighed

Keeping text whenever two spellings give one number. A table may well have both 1 and 1.0, and `2024_01` alone would still be misread.
