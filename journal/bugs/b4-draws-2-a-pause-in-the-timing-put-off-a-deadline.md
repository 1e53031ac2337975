# A pause in the timing of a very short run put its deadline far off

Ids: b4-draws-2
State: open
Found by: the gate, on 9b5cb0d3, while the host stole a third of its time

## How it showed

In `endless_flip`, a run that never ends had no second run after eight minutes. The true run takes ten steps and a few milliseconds.

## Cause

By reading only. `referee.Time` times two stretches, and takes the quicker. If the run exits after one, that one counts, even if it was a pause, and it is multiplied by the expected steps. That code is as it was in ca890a20.

## Fix

None yet. A run that has ended should count as no longer than it took.

## Test

None.

## Cost

None.

## What else was tried or weighed

The change is one line, but the simulator uses this estimate too, and there was no time left to play its seeds again.
