# A generous `--run-time` stopped a batch, and kept an audit from workers with a time limit

Ids: b2-turns-run-time
State: fixed
Found by: an independent test of this round's fixes, on 1ecf0da2. No release has it.

## How it showed

An executable whose runs take a second, and `--run-time 1h`. A trusted worker with `--time-limit 50m` got none of an audit's replays, so the node made them all. In the simulator, with no other trusted machine, the audit waited. So did the batch itself, if all workers had such a limit. 88c8937c ends both.

## Cause

The fix of [stress-8](b2-stress-8-time-limit-ignores-the-run-time.md) let the lab's word refuse a worker. Only finished runs could overrule it, and none could start. The exception asked whether the fleet lacked the time, which says nothing about a trusted worker.

## Fix

Whether a worker has the time is decided as before that fix. The lab's word only leaves a run to others: for a trusted worker to another trusted one, and otherwise to enough parties to check each other. Those that are still to be admitted count. They are not waited for beyond two such runs, and the slowest finished run caps the word.

## Test

`TestAGenerousRunTimeStopsNoBatchOfAnExecutable`, `TestAGenerousRunTimeStopsNoAudit` and `TestWorkersWithATimeLimitJoinInOnceARunHasRefutedTheLabsTime` in `internal/protocol/schedule` failed first. On the real program, 30 such jobs now end on workers with `--time-limit 50m`, with the time given for the batch or for each job.

## Cost

Where no worker has the time that the lab has said, each party risks one run at a time.

## What else was tried or weighed

The test of stress-8 demanded that nothing is granted while all workers have too little time by the lab's word. That is this bug, since the scheduler cannot tell a true hour from a generous one. Two tests took its place. A pause before the first try would have kept that test, but delayed every such night and let idle workers leave.

## Attempt to break it

An independent tester: Gave a generous time to a batch on workers with a time limit, after those with no limit were killed, stopped or drained, or with one left. Each batch ended within 23 s.
