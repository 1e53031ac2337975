# Colluders that one lab has exposed go on in the others

Ids: break-labs-2
State: fixed, but for a part of its cost
Found by: an independent tester of the latest fixes

The rest was fixed later: see [suspension](../suspension.md).

## How it showed

An audit in one lab raised an alarm on two colluders' output. With no honest worker online, they then had 1 and 2 wrong outputs accepted for
another lab, in two runs. In the run that was followed to its end, the alarm came within seconds. With one honest worker, they were convicted
and none was accepted. 7d183a9 suspended both, and gave them no job.

## Cause

The fix of jail-10 confines a suspension to the lab whose native step function caused it. Promise 2 still holds, since neither of the pair is honest.

## Fix

None was tried at first, since to suspend both everywhere would have brought jail-10 back.

A verdict on a native step function is sound now, and counts everywhere. A suspension cannot be made so. It comes after the pair's traces are gone, so nobody can
repeat their runs. A checked replay would show that the program is deterministic from its start, but not that it does the same after a restart.

So the suspension stays in its lab, and elsewhere no result rests on such an owner's word. A job that it vouches for gets a trusted replay before it is
accepted, even if its partner was never exposed (`mayErrAlike`). A colluder is then convicted, and an owner that was framed keeps its work. Its workers also
lose the operator's trust.

**The second fix** is for the cost. Since [known-20](known-20-drifters-suspended.md), a step function had an owner suspended in two cases. One was a wrong step that a verdict had found in *any* attempt with the accepted root.
A cheat can lose on purpose with a root that it shares with honest workers, so now only the owner of that very attempt is suspended. The other holders are doubted, as after any audit.

## What is left

The other case is an owner whose own machine has had a fault. The rule of [break-steps-4](break-steps-4-executable-suspends-owners.md) cannot help there: a step function's state is not all that it has, so a checked section
shows nothing, and a checked run from the start shows nothing about one that was resumed. To suspend nobody in that case was the third attempt at known-20.

## Test

`TestAWrongStepInAnAcceptedRootSuspendsOnlyTheOwnerThatWasConvictedForIt` is for the second fix. Without it, all three owners were suspended. With `hasWrongStep` taken out, none was, and it fails too. This was not tried on real processes.

`TestColludersThatOneLabHasExposedGetNothingAcceptedInAnother`. Without the fix: `with south, no replay is awaited`. Also
`TestAnOwnerThatOneLabHasSuspendedIsTrustedInNone`, which failed too, and `TestAnOwnerThatOneLabHasFramedStillGetsResultsAcceptedInAnother`. The tester's script passes.

`TestKnownBugAHostileStepFunctionHasTheOwnerOfAMachineWithAnEarlierFaultSuspended` shows what is left.

## Cost

A hostile submitter who has owners suspended in its own lab makes other labs' jobs wait for trusted replays, until the operator resumes those owners. It bars nobody there.

## Attempt to break it

An independent tester, on f797134, found that such an owner could still [clear a recall](core2-5-exposed-colluder-clears-a-recall.md).

An independent tester, on 010b547, read the change, and had it in [random entries](../runs/tester-break-ledger2.md). Its own script was not run again.

The second fix: an independent tester only read it, on 707707ae, and found nothing. `hasWrongStep` now holds only for an attempt whose own worker has been convicted for it. It was not tried on real processes.
