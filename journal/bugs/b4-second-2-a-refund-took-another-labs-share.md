# A refund took another lab's share

Ids: b4-second-2
State: fixed
Found by: an independent attempt to break [the shares](../lab-shares.md)

## How it showed

In the simulator, a lab declared 10 minutes for runs of 6 s. Another came during its first runs, and got 4% of the fleet for four minutes.

## Cause

The second lab started level with the first, which had been charged the declared lengths. The first then got nearly all of that back.

## Fix

In 4df07f49, labs are put level [by the time that they have used](../lab-shares.md#lengths-that-are-far-too-high). An earlier fix, f7a087df, put a floor under the refund. It could halve the lab's own share, and was taken back.

## Test

`TestLengthsThatAreFarTooHighChangeNoLabsShare`, in which the later lab had 0.16 before.
