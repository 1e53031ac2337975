# An ensemble that seeded itself was N copies of one member

Ids: jail-2
State: fixed
Found by: the review of 7d183a9, of the jail

## How it showed

Three members all printed `random_number 0.654311, clock 164000, pid 2`.

## Cause

Every job got the same random bytes, process ID and clock.

## Fix

A job's signed spec has a `seed`, which the coordinator makes of the batch's name and the job's place in it. The random bytes,
AT_RANDOM, the process ID and the start of the clocks follow from it (`kernel/chance.go`). Jobs begin a second and a random fraction
apart, and all within an hour of the trial, because the date may say which day to forecast. That left copies in a batch of over 3,600 jobs,
which now [takes further hours](clients3-22-large-ensemble-repeats-its-seeds.md).

## Test

`TestEachSeedGivesOtherChancesAndAlwaysTheSame`. Without the seed: `number 0 is the same in ...`. The script `own_answer` does it
through `exec`. The reproduction prints `each member has its own numbers`.

## Cost

The spec, what a worker signs and a receipt's statement have one more field. The commitment's format is 4, and with it those of
evidence, receipts and data. A job that uses chance gives another result in a batch of another name.

## Attempt to break it

An independent tester, on 9232a38, reran the reproduction, and ran one command three times on one cluster. Each run had other random
bytes, and another process ID and time. `twinstep run` gave the accepted output of a job that used all three. Nothing was found.
