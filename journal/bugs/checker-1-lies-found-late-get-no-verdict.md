# A lie that is found after acceptance gets no verdict

Ids: checker-1, the rest of promises-6
State: open
Found by: the independent check of the promises

## How it showed

In four scenarios with recalls or audits, 6 of 15, 8 of 16, 20 of 57 and 64 of 67 lies got no verdict at their step. No wrong result stayed
without an alarm because of it. Silent liars get none either, which is known-27. Nor does an honest drift that an audit finds get its `drift` verdict.

## Cause

A worker frees its trace when its job closes, so there is nothing left to bisect.

## Fix

None was kept, because the step cannot be known without the liar's help ([the argument](promises-6-away-and-never-named.md#why-a-silent-liar-cannot-be-named-at-its-step)).
To keep traces for longer, or to have their workers run the job again, gains nothing against a liar. An accepted root is held by two parties, and hardware faults do not agree. So a wrong one is a shared drift, which is not blamed, or the
work of colluders. They can say that the trace is gone, and an honest machine that has left says the same.

A verdict without a step, for an executable, was not built either. It would not mend this bug, which is that no step is named. The owners of such a root are suspended already, so it would only add a new kind of evidence.

**Two attempts** were built in the ledger on f83be944, and played on a job that two owners had got wrong at step 200, and that was then audited.

- *The referee rules from the outline and its replay.* It knows only that one of the steps 181 to 205 is wrong. It ruled `wrong-step` on two honest machines that had drifted, which breaks promise 3.
- *A voucher runs the job again, beside the replay,* and gets an ordinary dispute. That blamed no honest worker, but the voucher chooses its verdict:

| the voucher | its verdict |
| --- | --- |
| is honest, and drifts again | `drift` at step 200 |
| repeats its lie | `wrong-step` at step 200 |
| lies at step 50 instead | `wrong-step` at step 50 |
| feigns a drift at step 50 | `drift` at step 50 |
| runs honestly, or never answers | none |

So no liar need be named, and every case had the same alarm as now. It would give honest drifters their `drift` verdict (row D13), and that is left to finish.
The test handed out the second run itself. The scheduler would have to do that, and keep the replay's trace until the run had ended or timed out.

What can be known is used. The record names the workers and the refuted steps, an executable's owners are suspended, and the workers' other results are recalled.

## Test

`TestKnownBugALieThatIsFoundAfterAcceptanceIsNeverNamed` and `TestKnownBugADriftThatAnAuditFindsGetsNoVerdict`, which are expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to break. An independent tester read the argument on 18ce5f0. **It holds against colluders**, who need only keep silent, so no fix is full.
"Gains nothing" goes too far. Honest machines that drifted alike would run the job again if asked, and get a `drift` verdict at the step, which is what the rest of [known-20](known-20-drifters-suspended.md) lacks. So would machines that share a defect get theirs.
That is left to try, and so is the verdict without a step for an executable. Neither would change an alarm.

An independent tester, on 707707ae, read the argument again. **It holds for the step**, since colluders need only keep silent. "Suspended already" is not so if the job is [unsure](break-steps-4-executable-suspends-owners.md), but a verdict would be unsound there.
To have honest machines run the job again is still untried. It would narrow the bug, and not end it.
