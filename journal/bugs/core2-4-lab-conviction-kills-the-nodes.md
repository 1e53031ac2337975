# One verdict in a lab's native step function killed every coordinator, for good

Ids: core2-4
State: fixed
Found by: an independent tester of the core, at ace4183

## How it showed

A lab's batch ended. In its next, a machine flipped a bit and got its verdict. All three nodes panicked on that entry, and again at each start. No
result could be read. It took one ordinary fault.

## Cause

Our own fix of [jail-10](jail-10-hidden-instruction.md). To learn whether a worker is barred from a job's lab, the ledger read the name of the job's batch from memory,
which has only the batches that are running. A conviction recalls results of batches that have ended. The tests of that fix had no such batch, and the simulator had no labs.

## Fix

`batchOf` reads an ended batch from the store while an entry is applied, and every rule that looks at a job's batch goes through it. No entry that could be applied before is
applied differently.

## Test

`TestAConvictionInOneLabRecallsResultsOfBatchesThatHaveEnded` panicked without the fix. The simulator has new nights in which labs submit native step functions,
`TestThePromisesHoldForTheStepFunctionsOfLabs`. Without the fix 14 of 150 failed, and with it 750 of 750 passed. The tester's script passes.

## Cost

One read of the store for each look at an ended batch.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. In [about 40,000 runs of random entries](../runs/tester-break-ledger2.md) with labs, ended batches and every action of the operator, nothing panicked, and a ledger that was loaded afresh for each entry never differed.
