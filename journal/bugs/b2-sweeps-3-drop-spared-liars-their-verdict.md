# A drop spared liars their verdict, though their job could still run

Ids: b2-sweeps-3
State: fixed
Found by: an independent test of the fixes for deletions

## How it showed

Colluders got a job with no input wrong, and left. Its batch was dropped, and audited a day later. The job got its alarm, but nobody got a verdict.

## Cause

An absent liar is judged by the claims that came with its root. A drop deleted all claims of its batch.

## Fix

A job's claims go with its outlines, so only if it cannot be run again.

That alone was my first fix, and it would have filled the disks. The claims of a night of 40,000 runs take about 0.67 GB ([worked out here](../silent-liars.md)), and nothing else frees them. So they stay for the batches that were dropped last, up to 1,024 batches and 100,000 runs. The very last keeps them whatever its size.

## Test

`TestLiarsOfADroppedJobThatCanStillRunAreNamed` in `internal/protocol/ledger` fails without the fix. `TestADropDeletesTheClaimsOfAJobThatCannotRunAgain` and `TestOnlyTheLatestDroppedBatchesKeepTheirClaims` guard the room. The tester's script passes.

## Cost

About 1.7 GB more in each node's ledger at 17 KB a run, and 26 GB if every run has the most claims allowed. Both are worked out, not measured. Beyond the bound, and in batches that an earlier release has pruned, an absent liar's result still gets its alarm and no verdict.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
