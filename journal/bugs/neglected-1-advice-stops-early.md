# `status` stopped its advice once every job had started

Ids: neglected-1

State: fixed

Found by: an independent tester of [the tests that had been weakened](../runs/weakened-tests.md#what-failed-on-the-way)

## How it showed

The scenario `neglected-night` failed with `-shrink 10 -seed 4`. After 12 hours the night was still going, and `status` gave no reason.

## Cause

`status` named an owner whose size should be declared only while the batch had jobs left to start. It did so for nine hours. After ten, every job had started, and 868 still waited for a draw.

## Fix

It also gives that advice while jobs wait for a draw, unless there is another reason.

## Test

That scenario, with that seed, fails without the fix. CI now plays it.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, only read it. It changes what `status` says, and no decision.
