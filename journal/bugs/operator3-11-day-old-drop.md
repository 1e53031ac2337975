# A recall passes over a dropped night whose inputs are gone

Ids: operator3-11

State: fixed. What is called left below was fixed as [b2-known-10](b2-known-10-dropped-lie-of-one-convict.md).

Found by: an independent tester of the operator's tools, on 00d50eb

## How it showed

Colluders got night 1 of an `exec` wrong. Night 2 was built on it, night 1 was dropped, and two days passed. One colluder was convicted. Night 2 had wrong outputs and no alarm, and `wait`, `results --out`
and night 3 exited 0. Only `report` said `check-first`.

## Cause

Since known-29 a conviction reaches back without limit, but a drop deletes a batch's inputs and its temporary program after a day. The recall skipped such a job, and left no mark.

## Fix

If every owner that vouched for such a job is suspended for a wrong result, or is a volunteer, its recall is now opened and stays blocked. All that was built on it then exits 3.
`workers reinstate --owner` ends that, since only the operator can decide.

**The second fix** does the same if every machine that vouched is convicted, until one is reinstated.

**The third fix** counts a machine as convicted if it is quarantined because its key was convicted under another name. To reinstate either name ends the hold. `report` now says that only a reinstatement ends such a hold.

## What is left

The tester's own case, with one convict beside an owner against whom nothing is known. The ledger then holds just what it holds after one flipped bit on an honest machine, and the job cannot be run to tell the two apart.
So a rule must treat both alike, and there are three choices:

- Block both. Then the first flipped bit on any machine that took part in a chain stops that chain, though its outputs are right, and nothing but reinstating a bad machine lets it go on. That turns away what works today.
  It was built and run in the ledger's tests. It held the lie, and it held a right night after one flipped bit just the same, so it was undone. The operator could only answer each such hold by reinstating the machine, lie or not.
- Keep the inputs while anything is built on the batch. In a chain each night's inputs are the last one's outputs, so a drop would free nothing. A lab that wants this has it already, by not dropping.
  This too has now been built and run in the ledger's tests. The tester's lie got its alarm, and so did the night that was built on it. But of a chain of 30 nights, each dropped after the next, all 30 inputs stayed on the nodes, where 1 stays now.
  No command could free them, so every chain would in the end fill the disks and stop all submissions. It was undone.
- Say it in `report`, as now.

The search also meets such a job only through a machine that is convicted, exposed or has held a wrong result, and only if both are suspended or convicted by then.

The holds of two convicts still have no bound but the number of results that those two machines shared. Each is what keeps one job's descendants from passing for good, so a bound would have to let some pass, or keep the older lies from their alarms.

## Test

`TestWhatWasBuiltOnADroppedResultOfSuspendedOwnersIsHeldUntilOneIsReinstated` fails without the fix. `TestNoOrderOfEntriesStopsANodeThatDropsInputs` plays random entries from that state; 2,000 seeds opened 2,202 such recalls.
`TestWhatWasBuiltOnADroppedResultOfTwoConvictsIsHeldUntilOneIsReinstated` fails without the second fix, and `TestOneFlippedBitHoldsUpNoChainWhoseOldNightsWereDropped` with the attempt that was undone.
`TestADroppedLieIsHeldIfAColluderIsConvictedUnderALaterName`, `TestReinstatingEitherNameOfAConvictEndsTheHoldOfADroppedResult` and `TestTheReportSaysWhatEndsTheHoldOfADroppedResult` fail without the third.
`TestKnownBugWhatWasBuiltOnADroppedLieOfOneConvictIsNotHeld` shows what is left. The tester's script moved the wall clock, so since [operator3-10](operator3-10-clock-leap-and-a-drop.md) it no longer reaches the case.

## Cost

A chain that rests on two suspended owners, or on two convicted machines, exits 3 until one is reinstated. Two honest machines that once shared a job, and later each flip a bit, are enough. 4,096 such recalls keep the backlogs of suspended owners and of volunteers from moving until then. A job has a new field.

## Attempt to break it

An independent tester, on 707707ae, read the change, and found two faults in tests of the ledger. A day of the cluster's clock could not be had on real processes, and the script indeed no longer reaches the case.
Both are in [break-ledger4-3](break-ledger4-3-held-drops-stop-backlogs.md).

**The argument holds only in part.** One convict does look like one flipped bit, so a rule must treat both alike. But that does not show that no fix is possible. The first two choices are each a full fix, and neither was built:
the first costs availability, and the second disk. What it shows is that those costs would fall on every chain. Nor does it speak of a result whose vouchers are *both* convicted, with no owner suspended, which is not held either.

The second fix: another independent tester tried it on 649606fe, only in tests of the ledger. A reinstatement ended the hold after a removal, a new key, a second name, a revoked token, a move and a restart.
In 2,000 runs of random entries, with its own fix in place, no node stopped. 708 such holds were left at their ends, and reinstating every worker and owner ended them all. It found three things:

- One convict beside a suspended owner was not held: [break-ledger6-2](break-ledger6-2-convict-beside-a-suspended-owner.md).
- A colluder that is convicted under a later name is only quarantined under its earlier one, so that is not held either. A new key would hide the link altogether.
- The holds of two convicts have no bound. With 13,000, a change in the fleet took 79 ms, and the reinstatement 0.7 s. A bound was built and left out, since a backlog that waits raises no alarm for the older lies behind it.

The third fix is for the later name, and for the advice of `report`, which named a third party and an audit though neither can end such a hold. `TestKnownBugTheHoldsOfTwoConvictsHaveNoBound` shows what is left of the three.

The third fix: a third independent tester read it and its tests, on 4066586b, and found nothing. No node stopped in 1,000 runs of random entries that drop inputs. It was not tried on real processes.
