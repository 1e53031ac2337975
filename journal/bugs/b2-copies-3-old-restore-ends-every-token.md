# `--lost` revokes every token, if such a restore was taken back under 88c8937c

Ids: b2-copies-3
State: fixed
Found by: an independent attempt to break the fixes of restores and damaged copies, on 4de5de28

## How it showed

Under 88c8937c, a restore on spare machines ended every token, and was taken back. After the upgrade, the next `--lost 3` revoked the lab's and the operator's tokens.

## Cause

Since the fix of b2-restores-1, `--lost` reads every ledger's list in the bucket. That release stored one for a restore that had confirmed nothing.

## Fix

A list in the bucket is left out if it has no rank, is of a restored history, has the operator that a restore makes, and no note of that history has a milestone. 88c8937c stored a milestone with each revocation, or else warned. A note that cannot be read counts as one with a milestone. Restores read the bucket by the same rule.

## Test

`TestAnEarlierReleasesRestoreThatEndedEveryTokenCountsOnlyIfItHasWritten` in `internal/coordinator/rollback` failed first. The tester's script, with the real 88c8937c, passes.

## Cost

If somebody deletes such a history's notes from the bucket but not its list, that list no longer counts.

## What else was tried or weighed

The notes' record of restores that were taken back would not do: it rests on claims, which 88c8937c did not store. We also meant to require a note without a milestone, but that release stores its list seconds before its first note.

## Attempt to break it

An independent tester: Reran the script with the real 88c8937c, and read the rule. It passes.
