# A recall was blocked for good because every honest party had vouched

Ids: checker2-2
State: fixed
Found by: the kit in check/, on 59d899d (`parties`, seed 73002)

## How it showed

Under faults, one job was run by all four honest parties and a volunteer before it was accepted. The volunteer was convicted, and the result was recalled. The recall
stayed blocked beside four honest parties and idle trusted workers, so `wait` and `receipt` exited 3 until somebody ran `audit`. The output was right.

## Cause

Only a party that has not vouched may end a recall. A trusted worker stood in for it only for a stronger reason than an exposed voucher, since in a fleet of two parties
one bad machine would send it hundreds of jobs. That rule did not foresee that late runs can use up the parties of a larger fleet.

## Fix

A trusted worker also stands in if three or more parties vouched for the result.

## Test

`TestARecallOfAResultThatEveryPartyVouchedForGetsAReplay`. Without the fix the recall was blocked. The kit's timing does not repeat, so a rerun of that seed shows little.

## Cost

A trusted replay for each such job.

## Attempt to break it

An independent tester, on b29336c, read it, and saw no panic and no job left open in 9,000 runs of [random entries](../runs/tester-break-ledger3.md). By reading, such a recall is now open and not blocked
if no trusted worker can run it, so `wait` would wait where it exited 3. That was not tried.

Another, on 657648a4, made the case on real processes: three parties were paused in turn during 500 jobs with `--both-at-once`, and one then lied and was convicted.
With the fix taken out, 5 recalls were blocked, one for each result that those three alone had vouched for, and `wait` exited 3. With it, `wait` exited 0 in two runs that had 3 and 26 such results. Other runs had none, or no conviction.
By the counts, results that the referee had vouched for were not recalled, so its voice adds no replays. Nothing was found. The coordinators could replay every job.
