# A recall stayed blocked, though a party could run it

Ids: b3-reader-1
State: fixed
Found by: [an attack on the ledger's indexes](../runs/attack-on-the-ledgers-indexes.md)

## How it showed

The true result of two exposed colluders needed three other parties, or a replay. The only other party ran it, three replays failed, and the recall was blocked.
Then the job let its traces go, after which that party could be drawn again. But the recall stayed blocked, and the output withheld, until somebody asked for an audit.

## Cause

A blocked recall was looked at again only when a fact *outside* its job had changed. Its own record can change too: a trace is let go, a run falls silent, or a leg frees its start.
Until 6af857b0 every change to any worker brought a review, which hid that.

## Fix

There are two parts, and each has a test that fails without it.

1. Whenever a job has been settled and is blocked, the game asks whether it still need be (`unblocked`). That covers every change to its own record.
2. Once a recall has had 8 attempts, a party that has borne the result out stays barred when its trace has gone (`hasHadItsSay`).

The first alone is much the same as 7f7012f6, which lost: the one party would run the job until its 16 attempts were used up, and then no new party could end the recall.
With the second, half of them are left. The price is up to four runs that add nothing, and only after three replays have failed.

## What else was tried or weighed

| option | why not |
| --- | --- |
| Bar a party for good once it has been drawn and has borne the result out. We built this first. | An independent attempt to break it did: if the run was by an exposed machine, the party's sound machine could never end the recall. |
| Bar it only if its run counts for the recall. | That depends on the worker's standing. A conviction would free the party with no review, which is this bug again. To review on each conviction was [a stall](../stalls-in-the-ledger.md). |
| Bar a party for any run that stands, however old. | In a fleet of three, a third party that was late in the first round could never be drawn for the recall. |

## Test

`TestTheOnlyThirdPartyLeavesAttemptsOfARecallForOthers` has the case above, and `TestARunThatDoesNotCountLeavesItsPartyFreeToEndTheRecall` the one that broke the first form.
None of the 13,280 recorded histories reaches either: their fleets have too many parties. So `TestNoRecallStaysBlockedForNothingWhenPartiesAreFew` plays random moves with one.
It has a third case: the freed party is of no use to a leg whose start has just gone, and nothing asked the leg before for that.

The independent tester's fuzzer is now `TestNoMixOfCommandsLeavesAJobStuck`. It found a stale block in 9 of 2,500 seeds before the fix. After it, there is none in 3,000.

## A second attempt to break it

An audit still ends such a recall, which `TestAnAuditEndsARecallThatIsBlockedForWantOfParties` asserts. By reading, colluders gain no draw: the new bar is only on parties that hold the accepted root, so a wrong result never bars an honest party's own run.
One case is left: [an exposed machine can use up its party's runs](b3-second-2-exposed-machine-uses-up-a-recall.md).
