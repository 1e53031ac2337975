# One party's word could raise a false alarm

Ids: known-34

State: fixed, wherever a trusted replay can be had

Found by: the review of 7d183a9, the known limits

## How it showed

Only read at first. In a test, two colluders had a trace accepted that was wrong on the way and ended right. A third cheat made the recall's run, refuted their root, and lied further on. The true output got an alarm.

## Cause

Once the accepted root was refuted, one party's output decided whether there was an alarm.

## Fix

If a party's output differs, the job owes a trusted replay, as it does for [a worker that is not heard](promises-1-every-member-is-heard.md). The replay's output decides. The refutation, the suspensions and the further recalls do not wait.
Meanwhile the job stays recalled, so `wait` waits, and `results --out` exits 3.

**First attempt:** an alarm needed a second party or a trusted replay. A second party only takes one more cheat, and the alarm never came where no trusted worker could run the job.

**Second attempt:** much as now, but some recalls never ended, and it was undone. As a debt, the wait has the bound that all debts have.

**Not built:** to raise the alarm at once, and withdraw it after the replay. We promise that an alarm is for good, and that it falls on no right result, and that would break both. A receipt, a retry or a client may have acted on it by then.

### What is left

If there is no trusted worker, or three replays fail, or none can run the job for an hour or 16 run times, the alarm is raised on the party's word. It is raised too if no run that stands can be finished at all.
Nobody can then know which output is right. The other choice is to leave a refuted result without an alarm for good, and a false alarm costs only a `retry`.

## Test

`TestOnePartysWordRaisesNoFalseAlarm` in `internal/protocol/ledger` fails without the fix. `TestAnAlarmIsRaisedWithoutTheReplayThatCannotBeHad` guards the bound.
`TestKnownBugWithNoTrustedWorkerAnAlarmCanBeFalse` shows the rest.

## Cost

A trusted replay for each wrong output that a recall finds, and its alarm comes that much later. Until then the output can still be fetched, with a warning, as in the rest of its recall, and `retry` does not take the job.
One more field in an attempt's record. [Some tests changed](../runs/changed-tests-proto.md).

## Attempt to break it

An independent tester, on 18ce5f0, found that the argument against the second attempt held only for the moment of the alarm.

This fix: An independent tester, on 707707ae, had four outputs refuted on three nodes while the only trusted worker was offline. `status` said what they waited for, and `results --out` and `receipt` exited 3.
Each node was then killed in turn, and the alarms came when the worker returned. In a run with nine kills of nodes, all 59 wrong outputs of 600 got alarms, and no right one did. It did not wait out the hour on real processes.
