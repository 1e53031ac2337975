# A verdict suspended owners again after the operator had resumed them

Ids: sim-2

State: fixed

Found by: another developer, with the simulator

## How it showed

`NightOfFaults` failed at seed 8745. Two owners were suspended 15 s after their wrong result had been counted, and stayed so. Another was suspended again each time that it had been resumed.

## Cause

The second fix of [known-20](known-20-drifters-suspended.md) suspended the holders of a refuted root at every later verdict that found a wrong step in it. The operator is told only when a wrong result is counted, so nobody heard of that.

## Fix

**The first fix** took that rule out, and replaced its test with one that wanted the opposite. An independent tester found that the old test had not been wrong.

**The second fix** brings the rule back, narrower. A later verdict for a wrong step suspends only the owner of that very attempt, and only if it was spared and the operator has not resumed it since. The node's log says so.

## Test

That seed, among the 10,000 of `NightOfFaults`. In `internal/protocol/ledger`, `TestOwnersAreSuspendedOnceAVerdictShowsThatTheirRootWasNoDrift` is back, and fails without the rule.
`TestALaterVerdictDoesNotSuspendAnOwnerThatTheOperatorHasResumed` fails if the rule ignores the operator. The log's new line has no test.

## Cost

The ledger applies a verdict differently, within state version 17. An operator who resumes a spared owner before the verdict comes keeps its other machines at work.

## Attempt to break it

An independent tester, on 01e1124, read the change, and had it in [random entries](../runs/tester-break-ledger2.md). It was not tried on real processes. The older results of those other machines are the case of [break-ledger2-2](break-ledger2-2-report-believes-spared-owners.md).

Another, on 18ce5f0, had an audit expose two real colluders. They were put in doubt. With a new machine each they got none of six more jobs accepted, and all four machines were convicted. Nobody was suspended after being reinstated.
That run had no verdict on an accepted root. The seed passes, and so do 2,000 new ones. The rule that is left, for a verdict that comes *before* the refutation (`hasWrongStep`), has no test in the ledger's package: all pass without it.
It has [one now](break-labs-2-exposed-colluders-go-on.md#test).

The second fix: An independent tester, on d9bff624 and with the fixes of leads6, found nothing. The rule needs a verdict that convicts the owner's own machine, so it blames nobody new.
In a test of the ledger, two drifters shared an accepted root at three steps, against seven kinds of third party: all 21 cases spared the owner. Two liars in their place had it suspended in all 21. Different flipped bits got no root accepted.
5,500 seeds of random entries reached the new branch, and stopped no node. Seed 8745 passes. A hostile program was only considered by reading: it would first have to get an honest machine convicted.
In eight runs on real processes with colluders, or a mute pair, no other owner was suspended. The log's new line never appeared, so those runs are not known to have reached the rule. Real drifters failed their admission.

Two limits, by reading. The ledger notes for each owner, not for each attempt, that it was spared. So an owner that is resumed, and then spared for another result, can be suspended by the verdict on the first.
And here a fault counts even if it looks like an accident. Two machines would have to flip the same bit.
