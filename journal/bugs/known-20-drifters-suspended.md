# Honest owners that drifted alike were suspended as colluders

Ids: known-20

State: fixed, but for a drifter that is convicted, before any drift is seen, for a fault that does not look like an accident

Found by: the review of 7d183a9, the known limits

The rest was fixed later: see [suspension](../suspension.md).

## How it showed

Two machines added in the same other order, and got a root accepted. When a recall refuted it, both owners were suspended, with no fault verdict.

## Cause

Every owner that held a refuted accepted root was suspended, whatever could explain the root.

## Fix

**The first fix.** Nobody is suspended if the program is a step function, one of the root's holders has a `drift` verdict or is about to be judged, and none has a fault. The first form lacked "about to be judged", and the reproduction still showed in 3 runs of 9. The results are recalled all the same. The step itself cannot be judged, since the traces are gone by then. So two drifters that have never been in any dispute were still suspended if an audit finds their root.

**The second fix** turns the burden round. In a step function, an owner is suspended only if a verdict has found a wrong step in that very root, or if its own machine has had a fault and none of the holders
has been seen to drift. So no owner is suspended for its partner's fault, which a cheat could have staged.

What takes the suspension's place blames nobody. The machine is marked as one that drifts, all its results are recalled, and its party is in doubt. While that lasts, a job on which only such
owners agree needs a trusted replay, which convicts real colluders. Nor does such an owner's run end a recall. The first form lacked that, and the reproduction of core2-5 showed it.

That left a machine that drifted with another, and then flipped a bit before either had had a drift verdict.

**A third attempt** suspended nobody in a step function unless a verdict had found a wrong step in that very root. The known test passed. But the traces are nearly always gone by then, so a convicted colluder's owner
kept its weight and its other machines, and seven other tests of the ledger failed. It was undone. The owner that is suspended here does have a faulty machine that vouched for a wrong output, and one command resumes it.

**The fourth fix** counts no fault that looks like an accident. A machine that flipped a bit cannot make its wrong state again, so it gives the referee only that state's fingerprint. A worker with only such faults is treated as one with none.
It is convicted all the same. A colluder can feign an accident, but gains only what silence gave it already.

**Still open:** the same machine, if its fault can be made again, or falls in the last state of a stretch, whose digest is under the root. That is one flip in 447 in the night's runs. The ledger then has exactly what it has on a colluder that won one gamble and lost the next.

## Test

In `internal/protocol/ledger`, `TestMachinesThatAreKnownToDriftAreNotSuspendedForASharedRoot` and `TestDriftersAreNotSuspendedJustBeforeTheirFirstVerdict` fail without the first fix. The reproduction passes.
`TestAnAuditSuspendsNoDriftersThatWereNeverInADispute`, `TestADriftersOwnerIsNotSuspendedForItsPartnersFault` and `TestADrifterWithAFaultIsNotSuspendedOnceEitherHasBeenSeenToDrift` fail without the second.
Four tests beside them guard what still stops colluders. `TestADrifterThatFlipsABitFirstIsNotSuspended` fails without the fourth. `TestKnownBugADrifterThatFlipsABitInTheLastStateOfAStretchIsSuspended` shows the rest.
Since the second fix of [known-19](known-19-drifting-alike.md), the reproduction's jobs are refused at delivery, so it no longer reaches its case.

## Cost

Colluders in a step function are put in doubt, and are not suspended, until a machine of theirs has a fault. They keep their weight, and can be the accomplice of a party that has not been exposed.
They could have that before, by staging a drift. [Some tests changed](../runs/changed-tests-ledger.md#the-second-fix-of-known-20).
The fourth fix adds a count to each worker's record, and [changed one test's set-up](../runs/changed-tests-proto.md).

## Attempt to break it

An independent tester, on 7214b2c, reran the reproduction, which passes, and audited the first output of two drifters on real processes. Both honest owners were suspended, with no verdict. The file said so under the state "fixed", with no test and no known issue. It now has both.
No fix was tried. One would have the holders run the job again, so that the step can be judged before anybody is suspended.

The second fix: An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It found that `report` now believed both owners of a refuted root: [break-ledger2-2](break-ledger2-2-report-believes-spared-owners.md).

The fourth fix: An independent tester, on 707707ae, only read it, and found nothing. A colluder that feigns an accident is still convicted, doubted and searched.
