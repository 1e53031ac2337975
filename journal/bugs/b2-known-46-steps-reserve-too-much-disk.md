# A step function reserved seven times the disk that it wrote

Ids: b2-known-46
State: fixed
Found by: a review of the known issues

## How it showed

A job of four million steps, whose trace has 40 MB, waited on workers with 200 MB.

## Cause

Only a program that has started knows the size of its sums, so 64 bytes were reserved for each step.

## Fix

If that reserve is over 32 MiB and most of a job's disk, the node starts the job once at its submission, and notes in its spec how many bytes are spare. It spends at most 5 s on a batch, longest jobs first. Jobs that it does not reach, and those of earlier releases, keep the full reserve.

## Test

`TestAJobOfManyStepsReservesOnlyTheSumsThatItDeclares` in `internal/coordinator` fails without the fix. The script that first showed it passes on the real programs.

## Cost

A spec has the new field `spare_sums_bytes`, which is signed and in receipts when it is not zero. Such a submission takes up to 5 s longer.

## What else was tried or weighed

One measurement for each program would be cheaper, but the size may depend on the input.

## Attempt to break it

An independent tester: Its script passes. Repeated and simultaneous submissions, a repeated retry, legs, receipts, evidence, an audit and an upgrade from 88c8937c all held with measured sums. The reason in status still assumes 64 bytes a step (b2-rooms-6).
