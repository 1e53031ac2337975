# A hostile executable gets honest owners counted as wrong in a pair

Ids: break-last8-1
State: fixed
Found by: an independent tester of the fix of break-ledger6-1, on 6b6bf19e

## How it showed

An executable kept one bit of a hidden `rdrand`, and had a slow step later, so that many runs were given back. Honest owners got a count under `WRONG-IN-A-PAIR`, and the node logged that they "may be colluding".
The runbook says that this does not happen by chance, and advises suspending them if in doubt. [break-steps-4](break-steps-4-executable-suspends-owners.md) says that no wrong root is counted for such a job.

It showed on real processes in two of four runs of 25 jobs, and in none of four later runs of 40, of which three were cut off after 180 s. Nobody was convicted or suspended. With a simpler program that has no slow step, it showed in none of three runs of 100 jobs, and in one of one on 00d50ebd.

## Cause

In the job that was read, three owners had one root, and a trusted replay had another. Each dispute was abandoned when the referee's check of the step stopped at `rdrand`, and the job ended unresolved with their root refuted.
That finding is a failure, and does not mark the job as unsure. Only the check of a section or of a sampled stretch does. A job that has ended with no result calls no witness once a replay has overruled a root. `settleUnended` just refutes that root, so `warnOf` counts the root.

The rule behind it: `refuteOverruled` refutes a root on a replay's word, with no check, and that counted like the referee's own steps. A recall whose replay confirms the accepted root does the same.

## Fix

An attempt now records that only a replay refutes it. Such a root is not counted against its owners unless it also gets a verdict. In an executable it earns no suspicion for a lost root either.
It is still refuted, and its holders are still exposed, so their results are recalled as before.

**Not built:** to mark the job as unsure when the check of a step stops. An honest worker that cannot repeat its run never reaches that check, as the second test shows. And one liar could then make any job unsure, with a state that only it has.

**An accepted root cannot be refuted in this way**, so no owner could be suspended. By reading, there are four callers of `refute`. A witness's section and a delivery's stretch are checked, and the finding that refutes a root also marks the job as unsure.
`refuteOverruled` takes only roots that differ from the accepted one, or those of a job that has ended with none. A commitment inherits only an earlier refutation of the same root.

## Test

In `internal/protocol/ledger`, `TestOwnersWhoseRootIsOverruledAfterAStepsCheckStopsAreNotTakenForColluders` and `TestOwnersThatCannotRepeatARootWhichAReplayOverrulesInARecallAreNotTakenForColluders` fail without the fix.
`TestOwnersThatShareARootWhichTheRefereeHasCheckedAreStillCounted` guards the count for colluders who keep silent.

## Cost

Colluders who never answer are not counted if only a replay refutes them: in a recall, where their root could not have been accepted, or in a job that was stopped. Nor does that count put a checker's party in doubt. An attempt has a new field, and `ledger.StateVersion` rose.

## Also seen once

In one of those runs an honest worker was `limited`, `drift`, and ran none of the 25 jobs. By reading, that is no bug. An admission test runs the program's first steps, so a hidden draw among them fails any machine half of the time.
The worker is then kept from that program alone, until it passes. Nothing but the displayed standing reads that state for other programs, and a failed test of an executable takes no trust away. The runbook now names this cause.

## Attempt to break it

An independent tester, on 4066586b, read the change, and ran the kit's `hidden_draw`, which held. The first script was cut off after its 180 s, with nobody counted. With 14 jobs and more time the batch ended, and nobody was counted.
Nor was anybody in the same run on 50c21cca, so these runs do not show that the case was reached. With its recalls, that batch took 302 s, and 86 s on 50c21cca, in one run each.

Another ran those 14 jobs five times on f4b78dbc, and four times on 50c21cca. On the old code, one run counted two honest owners, and the others took 74, 86 and 119 s.
On the new, nobody was counted. It took 56, 98, 129 and 194 s, and the fifth run was stopped after 300 s with one recall open.

- **The run of 194 s was a rest** ([checker5-2](checker5-2-drifters-run-one-job-again.md)). The program has only two roots, so five runs of one job gave the same refuted one, and all three owners rested. No attempt began for 105 s. That is the fix's cost, and either this or the next could explain the 302 s.
- **In the fifth run**, one owner's only worker had failed its admission test, as above. A recall whose replay could not be judged waited for that owner, and `wait` named it. That was seen once, and was not staged on 50c21cca.
