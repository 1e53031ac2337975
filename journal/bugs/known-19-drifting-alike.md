# Two honest machines that drifted alike had a wrong output accepted

Ids: known-19

State: fixed in part, and the rest is [a limit](../drifting-alike.md). The only full fix was built, and broke the brief's limit on trusted computing

Found by: the review of 7d183a9, the known limits

A mark no longer lasts for good: see [drift marks](../drift-marks.md).

## How it showed

Two workers added in the same other order, in steps that no delivery re-ran. 3 of 9 accepted outputs differed from a replay.

## Cause

Agreement between two runs cannot show an error that both share.

## Fix

A drift verdict marks every worker that has that root ([at first only if there were two](break-ledger-2-known-drifters.md)). A job on which only marked workers agree needs a trusted replay, and their results of the last day are recalled for one. A drifter that meets any other root was already replaced by a replay ([promises-1](promises-1-every-member-is-heard.md)).

**The second fix** has two parts.

- A short run had as little as two steps re-run, and another order gives the same sum in one step of about ten. So if a program declares sums and its first stretch has under 8 steps, the referee goes on through the second.
  The answer needs nothing more for that. Of 6,000 ocean jobs of 20 and 149 steps, on four grids, a steady drifter had 16 wrong outputs pass a delivery before, and none after. Of 120,000 jobs of 8 and 15 steps, 2 still pass.
- A machine that failed an admission test, and passed a later one, was believed like any other. It now counts as seen to drift, for that program. Its earlier results are not recalled for that.

**What is left.** Before any drift is seen, two runs that drift only in steps that nobody re-runs give the ledger exactly what two true runs give: one root, and true steps wherever the referee looks. Any step that it does not re-run could be the one.
So only a replay of every job rules it out. A program with a sum in only a few of its steps is the likeliest case.

### A replay of every job, which failed

We built it: no job of a step function was accepted without a trusted replay. The known test passed. The simulated night at a tenth of its size, with all 24 of its trusted slots, then took 42 hours, at a ratio of 5.02, with 80% of the fleet idle.
Trusted computing was 50% of the ideal, where the brief says that 1.5% must hold. At full size the same slots would have ten times the replays, which is about 17 days by arithmetic. So the lab would have no forecast at all, and that is worse than the bug.
The night's ocean declares sums, so it is no use to spare programs that declare none. No rule can keep both limits, since a rule that takes 3% of a job's steps leaves the rest unseen.

We know of no sound machine on which the rest can happen. A native step function runs in the same jail as an executable, a module gives the same bits everywhere, and so does the built-in ocean. Builds that differ get a replay. Every drift that we have seen on one build came from `--misbehave reorder`.
A lab that has such machines can give `--trusted-share 1`.

## Test

`TestWorkersThatWereSeenToDriftAlikeAreNotEnough` in `internal/protocol/ledger` fails without the fix. `TestWorkersThatHaveEachFailedAnAdmissionTestAreNotEnough` there, and `TestADeliveryOfAShortRunRefusesASteadyDrift` in `internal/protocol/referee`, fail without the second.
`TestKnownBugTwoWorkersThatDriftAlikeForTheFirstTimeAreBelieved` shows the rest.

The reproduction showed after the first fix, and passes after the second: its 6 accepted outputs are true. The other 3 jobs wait, since no worker of that cluster gets them right.
With the two jobs of 15 steps that still pass a delivery (`nx=2 ny=2 seed=7424` and `nx=3 ny=3 seed=21204`, with `wind=100`), it still shows on real processes.

## Cost

A replay for each job whose workers are all marked. The mark is for good.

With sums, the referee takes up to 37 more steps of a run of under 600: 12 of 100, where it took 2. [One test's limit](../runs/changed-tests-proto.md) allows for that. An admission has one more field, `has_failed`.

## Attempt to break it

An independent tester, on 7214b2c, paired two machines that had each drifted against an honest one. They were believed: [break-ledger-2](break-ledger-2-known-drifters.md). The argument holds for machines that have never been seen to drift.

Another read it on 18ce5f0. **It holds**: two such runs cannot be told from two true ones without taking the step. What it shows is that the only full fix is a replay of every job of a step function, and that is not the default.
Two narrower things are left to try. A program that declares sums which depend on order could get that replay by default. Or each machine's first whole job of a program could get one, so that a steady drifter is seen before its word counts.
The first would close the declared case, at the speed of the trusted workers. The second only shortens the odds.

The second fix: An independent tester, on 707707ae, had honest workers run ocean jobs of every length from 1 to 700 steps, and none was refuted. It found two faults in the rule on admission tests:
[a test that was killed counted as a drift](break-ledger4-1-killed-test-counts-as-drift.md), and [a trusted machine that had failed one still confirmed others](break-ledger4-2-trusted-machine-failed-a-test.md).
**The argument holds** for machines of which nothing has been seen: only a replay of every job is sure to take the step. It did not play the night with those replays again, so that cost rests on the figures above.
