# Three jobs of a bad step function had every earlier result replayed

Ids: break-ledger2-1

State: fixed, but for a program that misbehaves only in some runs

Found by: an independent tester of the fixes to the ledger, on 010b547

## How it showed

A lab submitted three jobs of a native step function that keeps a random number outside its state. All 1,200 results of another submitter's night were then recalled, and replayed on the pool.
None of the four honest workers could end a recall any more, and `workers` showed them as active. ace4183 recalled 530, and replayed none.

## Cause

Three fixes met. Since [jail-10](jail-10-hidden-instruction.md), such a worker declines to answer, so its root is refuted with no verdict. [known-29](known-29-older-lies-not-recalled.md) then
recalls all that it ever vouched for, and [core2-1](core2-1-exposed-confirmer.md) keeps it from ending recalls.

## Fix

Neither follows if two parties and a trusted replay could not finish the job. The program is then to blame, and no liar can bring that about. The latest 256 results are still recalled, as before.

**Still open:** a hostile program that misbehaves only in some runs, or whose job is cancelled before its replay. The ledger then has what it has on a liar that keeps silent. To spare every worker of a native step function would bring
known-29 and core2-1 back, which gave wrong answers. This one costs runs and time. `workers reinstate` lets such a worker end recalls again, but does not give up its backlog.

The check of [break-steps-4](break-steps-4-executable-suspends-owners.md) does not cure it, and an executable can do the same. That check shows only that an honest worker *might* have that root. Colluders could lie in the same step,
so a rule that spared the one would let the others gamble for nothing.

## Test

`TestAJobThatNoMachineCanFinishRecallsNoOldResults` in `internal/protocol/ledger` fails without the fix. The tester's script, with 3,000 earlier results, had 3,550 recalls. In four runs with the fix it had 1,144 to 1,752, and ace4183 had 515 in one.
`TestKnownBugAHostileStepFunctionHasAnHonestWorkersWholePastRecalled` shows the rest, which was not tried on real processes.

## Cost

A liar that is refuted in a job which nobody can finish keeps the short reach.

## Attempt to break it

An independent tester, on e194e56, read the change and reran the script, which passes with 1,732 recalls of 3,000. A step function with a value outside its state, on real processes, got nobody barred.
But in long jobs it got honest workers suspected, on ace4183 too ([break-ledger3-3](break-ledger3-3-states-that-cannot-be-rebuilt.md)).
