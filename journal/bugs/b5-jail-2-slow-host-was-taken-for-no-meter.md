# A slow host was taken for a program that passes no meter

Ids: b5-jail-2
State: fixed
Found by: [the large night at its true sizes](../runs/the-large-night-at-true-sizes.md)

## How it showed

One run in nine took three times as long as a bare one. The results were right.

## Cause

Page faults used up a step's patience. The run began again, and took its next eight steps in translation.

## Fix

[A slow step goes on in translation](../slow-steps.md), and stands if it has run few instructions.

## Test

`TestAStepOfFewButSlowInstructionsIsNotTakenAgain` failed without the fix.

## Cost

The one step in which a process leaves its meters for good takes up to a quarter longer.

## Attempt to break it

See the same entry.
