# A convicted colluder's older results were not recalled

Ids: known-29

State: fixed

Found by: the review of 7d183a9, the known limits

## How it showed

Only read at first. In a test, two colluders had a wrong output accepted, and one was convicted 25 hours later. The output was not recalled, so nothing kept `wait` from exiting 0.

## Cause

Every exposure had the same reach: a day, and 256 results. That suits a drift, which is no sign of a lie. It was also applied to workers that were proved to be at fault.

## Fix

**The first fix** recalled the worker's latest 4,096 results, however old, where drift is ruled out. That is after a fault verdict, after any exposure in an executable, and when its owner is suspended for a wrong result.
One entry opens all the recalls on every node, so there had to be a limit. Having `wait` exit 3 for the rest was rejected: any liar in a recall could then fail a night that nobody attends.

**The second fix** closes three gaps that the first left.

- Results beyond those 4,096 are a **backlog** (`ledger/backlog.go`). The leader takes up 4,096 more whenever fewer than that are pending. Meanwhile each batch that is old enough to have such a result,
  or is built on others, counts one open recall more, so `wait` waits. If blocked recalls keep the backlog from moving, `wait` exits 3. To reinstate the convicted worker gives its backlog up.
- A conviction for a lie that came after acceptance makes all of its worker's results a backlog, which starts once no batch has other work, or after an hour.
  A party could spend one worker after another on that, to keep a batch from ending. So after two such convictions within 2,500 results it ranks last for recalls.
  The first attempt opened those recalls at once, and ranked a party last after one conviction. The night of the scenario `bad-hardware` then took 1.85 times as long as a sound one, where the limit is 1.4.
  With the recalls put off it took 1.64 times. With the present rule it takes 1.24, as before the fix.
- An exposed attempt of a step function that never gets a verdict has the long reach too, once its trace goes. Silence gains a liar nothing.

**The third fix.** A liar in a step function that feigned a drift kept the short reach. Its attempt, its answers and its verdict can be byte for byte those of an honest drifter, so no rule can tell the two apart.
So both now have the long reach. Honest drift nearly always shows in the first stretch, where it exposes nobody and recalls nothing. To quarantine and then reinstate a drifter gives its backlog up.
A verdict that says only that the program's builds differ keeps the short reach, unless the worker has drifted elsewhere. Otherwise any lab could have all results of all labs run again. That leaves a liar a way out only in a program whose builds do differ.

## Test

In `internal/protocol/ledger`, `TestAConvictionRecallsAColludersLieFromLongAgo`, `TestASuspensionRecallsAColludersLieFromLongAgo` and `TestASilentLiarInAnExecutableHasItsOlderResultsRecalled` fail without the first fix.
`TestAConvictionRecallsALieBehindAnyNumberOfHonestResults`, `TestABacklogBehindBlockedRecallsIsBlockedUntilItsWorkerIsReinstated`, `TestAConvictionInARecallRecallsItsWorkersResults` and `TestASilentColludersOlderLieIsRecalled`
each failed with their part of the second taken out. No backlog was tried on real processes. `TestAFeignedDriftHidesNoOlderLie` fails without the third, and [one test changed](../runs/changed-tests-leads.md).

## Cost

One flipped bit can now have all of its machine's results run again, where it was 256. Batches that ended long ago are not whole until those runs are made, or the operator reinstates the machine.
While there is a backlog, that goes for every batch that is built on others, even if none of its ancestors is in it. A drifter that is switched off before its verdict costs as many runs.
Since the third fix, one honest drift after the first stretch costs as much as a flipped bit. That makes [protocol-6](protocol-6-left-open.md) dearer.
Four simulated nights of 2,000 jobs had four machines, of which one drifted late in about one job of 1,400. With one seed, it drifted twice before the fix, and 523 results were recalled. With the fix's first form it drifted four times,
and 3,678 were, which is nearly all of its own. The nights took 4.2 to 4.6 hours before, and 4.2 to 6.4 after.
The ledger has a new command, `RecallMore`, and new fields.

## Attempt to break it

An independent tester, on 5b4fefd, read the change and ran its tests. On real processes, a worker with 400 results flipped a bit and was convicted, and a third owner then ran all 400 again.
Results that are over a day old were not tried there.

The second fix: An independent tester, on 010b547, tried a backlog on real processes. One lie lay behind 13,000 honest results, and its worker then flipped a bit. With no third party, `wait` exited 3. With three, and each of three nodes killed in turn,
all 13,000 were confirmed and the lie got its alarm. The rule for a silent liar also caught honest workers: [break-ledger2-1](break-ledger2-1-bad-program-recalls-the-past.md).

The third fix: an independent tester, on e194e56, read it. No recall stayed open in [random entries](../runs/tester-break-ledger3.md) with late drifters. On real processes, three drifts at the first step recalled none of their worker's 700 results.
A late drift was not tried there.
