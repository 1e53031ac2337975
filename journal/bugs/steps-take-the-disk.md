# A small model with many steps waits for disk

Ids: steps-take-the-disk
State: fixed in part, and the rest as b2-known-46

## How it showed

A job of `ocean` with 40 million steps on a grid of 8 by 8 waited on workers with `--disk 4GB`, and ran with 8GB.
`status` said that it needs 5.5 GB of disk, but not why. If one party had room, it said only that no other "may run it".

## Cause

A step function's trace has a mark for each step: 4 bytes, and up to 64 of sums. Only the running program knows how many sums it has, so 68 bytes are reserved, and twice that for a first run.
This job wrote about 9 for each step.

## Fix

In both cases `status` now names the room and the steps, and advises a larger `--disk` or `--leg`. With `--leg 2000000`, workers with `--disk 500MB` did six of its legs in 45 s, when we stopped it.

## What is left

The reserve is still seven times what this job writes. An exact one needs the size of the sums in the job's spec, which we did not build.
Between two legs, such a worker's log says for a moment that it has too little disk, by the size of the whole run.

## Test

`TestStatusSaysThatItIsTheStepsOfAJobThatNeedTheDisk` fails without the fix.
