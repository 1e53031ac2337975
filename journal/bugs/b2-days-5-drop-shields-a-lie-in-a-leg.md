# A drop shielded a lie in a later leg

Ids: b2-days-5
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

As in days-7, for a job with no input whose second leg was wrong.

## Cause

A leg's start counted as an input, though it can be computed again.

## Fix

One rule now says whether a dropped job can be run: all the blobs that it needs from its first step are still named, by whatever record. See [days-7](b2-days-7-drop-shields-a-lie.md).
A drop marks each start as freed, so a recall computes it from the first leg. It is freed again afterwards. An upgrade marks those of batches that were pruned before.

## Test

`TestADroppedLieInALaterLegIsFoundFromTheFirstLeg` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

The recall of a dropped leg runs all the legs before it.

## A first attempt that failed

No rule had met a *latest* leg without its start. The script of days-3 stopped the node: a review of recalls had read the legs' records, and opening the latest, which has the lowest index, made the others stale.
The latest leg would also have waited for ever for the start that a refuted leg had given it. `TestAConvictionHasEachLegOfADroppedRunCheckedInTurn` and `TestEveryRecallOfADroppedRunInLegsEndsAndLeavesNoStart` came of that.

## Attempt to break it

An independent tester: Lies in a middle and in the last leg of dropped runs got their alarms a day later, by recall and by audit. The liars get no verdict there (b2-sweeps-3), and a conviction from before the upgrade recalls nothing (b2-sweeps-2).
