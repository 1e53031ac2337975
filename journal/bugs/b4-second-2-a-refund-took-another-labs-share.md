# A refund took another lab's share

Ids: b4-second-2
State: open
Found by: an independent attempt to break [the shares](../lab-shares.md)

## How it showed

In the simulator, a lab declared 10 minutes for runs of 6 s. Another came during its first runs, and got 4% of the fleet for four minutes.

## Cause

The second lab started level with the first, which had been charged the declared lengths. The first then got nearly all of that back.

## Fix

In f7a087df, a refund takes a lab at most two waves of its true runs behind the least served. That was taken back: it can halve the lab's own share, and the long simulations had not been run with it.

## Test

`TestALabGainsNoShareByLengthsThatAreFarTooHigh`, in that commit. It first asked for 0.5 to within 0.08, which the fix misses on the low side. It now asks for a third to 0.58.

## Cost

A lab whose lengths are a hundred times too high loses some of its own share. These are its shares on seed 1, where 0.5 is right:

| declared, over true | it came first: before | after | it came second: before | after |
| --- | --- | --- | --- | --- |
| 1 | 0.50 | 0.50 | 0.51 | 0.51 |
| 4 | 0.58 | 0.55 | 0.50 | 0.50 |
| 10 | 0.69 | 0.53 | 0.49 | 0.49 |
| 100 | 0.96 | 0.41 | 0.36 | **0.20** |
