# A verdict suspended owners again after the operator had resumed them

Ids: sim-2

State: fixed

Found by: another developer, with the simulator

## How it showed

`NightOfFaults` failed at seed 8745. Two owners were suspended 15 s after their wrong result had been counted, and stayed so. Another was suspended again each time that it had been resumed.

## Cause

The second fix of [known-20](known-20-drifters-suspended.md) suspended the holders of a refuted root at every later verdict that found a wrong step in it. The operator is told only when a wrong result is counted, so nobody heard of that.

## Fix

That rule is gone. An owner is suspended only as its wrong result is counted. A later verdict convicts its worker, and the party stays in doubt.

## Test

That seed, and `TestAVerdictAfterTheRefutationConvictsTheWorkersAndSuspendsNobody` in `internal/protocol/ledger`. It replaces a test of the rule that is gone, which required the opposite on the same moves.

## Cost

Colluders that are convicted only after their root was refuted keep their other machines at work, in doubt.

## Attempt to break it

An independent tester, on 01e1124, read the change, and had it in [random entries](../runs/tester-break-ledger2.md). It was not tried on real processes. The older results of those other machines are the case of [break-ledger2-2](break-ledger2-2-report-believes-spared-owners.md).

Another, on 18ce5f0, had an audit expose two real colluders. They were put in doubt. With a new machine each they got none of six more jobs accepted, and all four machines were convicted. Nobody was suspended after being reinstated.
That run had no verdict on an accepted root. The seed passes, and so do 2,000 new ones. The rule that is left, for a verdict that comes *before* the refutation (`hasWrongStep`), has no test in the ledger's package: all pass without it.
It has [one now](break-labs-2-exposed-colluders-go-on.md#test).
