# One silent liar made an honest worker run a job 59 times

Ids: b2-known-83
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

With a silent liar, a second cheat and no trusted worker, a job used up its 64 attempts in 5 s, and ended unresolved.

## Cause

The second cheat's root waited in a dispute with the refuted liar, so it never met the honest root. No root that stood owed an answer, so the job did not count as busy, and the honest party was drawn again and again.

## Fix

A dispute with a late side that no longer stands gives way, when its other side has two standing runs to meet (see b2-flaky-6). Until that side is late, the job counts as busy, and nobody is drawn.

## Test

`TestARootThatWaitsForASilentLiarIsJudgedWithoutMoreRuns` failed first. The script that first showed the bug passes. No worker but the silent liar ran the job more than twice.

## Cost

The late side's dispute begins again with a later run. The silent liar is still drawn again: four times in that script.

## What else was tried or weighed

We first kept the dispute, and judged the two roots by a witness. The ledger's test passed, but the real program did not: the second cheat got only a range, was drawn three times, and the job then waited for a trusted replay.

## Attempt to break it

An independent tester: The script passes. With two silent liars and a third cheat no honest worker ran twice, but the job waited for a trusted replay, as it does at 88c8937c.
