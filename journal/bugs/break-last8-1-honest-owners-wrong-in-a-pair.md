# A hostile executable gets honest owners counted as wrong in a pair

Ids: break-last8-1
State: open
Found by: an independent tester of the fix of break-ledger6-1, on 6b6bf19e

## How it showed

An executable kept one bit of a hidden `rdrand`, and had a slow step later, so that many runs were given back. Honest owners got a count under `WRONG-IN-A-PAIR`, and the node logged that they "may be colluding".
The runbook says that this does not happen by chance, and advises suspending them if in doubt. [break-steps-4](break-steps-4-executable-suspends-owners.md) says that no wrong root is counted for such a job.

It showed on real processes in two of four runs of 25 jobs, and in none of four later runs of 40, of which three were cut off after 180 s. Nobody was convicted or suspended. With a simpler program that has no slow step, it showed in none of three runs of 100 jobs, and in one of one on 00d50ebd.

## Cause

In the job that was read, three owners had one root, and a trusted replay had another. Each dispute was abandoned when the referee's check of the step stopped at `rdrand`, and the job ended unresolved with their root refuted.
That finding is a failure, and does not mark the job as unsure. Only the check of a section or of a sampled stretch does. A job that has ended with no result calls no witness once a replay has overruled a root. `settleUnended` just refutes that root, so `warnOf` counts the root.

## Fix

None was tried. A lead is to mark the job as unsure when the check of a step stops. Whether an *accepted* root can be refuted in this way, which would suspend its owners, was not settled. It was not seen.

## Test

`TestKnownBugOwnersWhoseRootIsOverruledAfterAStepsCheckStopsAreTakenForColluders` in `internal/protocol/ledger` is expected to fail. It ends the job by stopping its batch.

## Also seen once

In one of those runs an honest worker was `limited`, `drift`, and ran none of the 25 jobs. That is the state of one that has failed a program's admission test, probably for the draw. It was not looked into.
