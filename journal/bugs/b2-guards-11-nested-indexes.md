# `--image` never ended on nested indexes

Ids: b2-guards-11
State: fixed
Found by: an independent test of bad input, on 88c8937c

## How it showed

Forty indexes each listed the next twice.

## Cause

An index was read each time that it was listed.

## Fix

Each is read once.

## Test

`TestAnIndexThatIsListedManyTimesIsReadOnce` hung first.

## Cost

None.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Read the fix and reran the original script, which passes. No other input was tried.
