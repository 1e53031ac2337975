# Two machines that drift alike where nobody looks are a limit, and not a bug

**The problem.** Promise 2 counts a machine that adds in another order as honest. If two such machines give one wrong root, and differ from the true run only in steps that the
referee does not re-run, the job is accepted. [Two fixes](bugs/known-19-drifting-alike.md) narrowed that, and it stayed a known issue. We looked for a rule that closes it under the default settings, and found that there is none within the limit on trusted work.

## The argument

Take a step function with *n* steps, and a pair that commits to one trace. Let *k* be a step that no trusted machine takes. Compare two worlds:

1. The trusted machines add as the pair does. The result is right, and promise 4 and the brief want it accepted.
2. They do too, but for the sum of step *k* of this input. The result is wrong.

Every message of every worker is the same in both, and so is every step that a trusted machine takes. So the cluster does the same in both, whatever its rules are.
Hence a rule that never accepts the second must have trusted machines take **every** step of the job. If they take a share *f*, chosen by chance, a single drifted step passes with a chance of 1 - *f*.

More untrusted runs do not help: in both worlds they may all add as the pair does. Nor does a worker's history, or an admission test, since the two worlds share those.
Nor can the worker check itself. That would be to add in the referee's order too, which an unmodified worker does already.

## The options

| option | what it closes | what it costs |
| --- | --- | --- |
| Replay every job of a step function. It is `--trusted-share 1`. | All of it. | Built before: the night had a ratio of 5.02, and trusted work was 50% of the ideal, where 1.5% is allowed. |
| Replay every job of a program that declares sums. | All of it. | The night's model declares sums, so it is the same. |
| Let no drift mark fade. | Pairs that were both seen before. | Built before: [21 to 28% of jobs](drift-marks.md) had a replay. |
| A third party for every job. | Only while few machines drift alike. | Half as much work again. |
| Replay each machine's first whole job. | Steady drifters, which the first stretch of a delivery catches already. | One replay for each machine: 3,000 for the lab's night. |
| Refuse programs that declare sums. | Nothing. The same two machines would still agree. | The verdict `drift`. |

## Why it does not arise with our worker

A worker does not choose its order of addition. A module gives the same bits everywhere, and a native build runs in the jail, which replaces the instructions that differ between processors. Builds that differ from each other get a replay.
Every drift that we have seen on one build came from `--misbehave reorder`. So it takes two machines with the same changed worker, or the same flaw, and the threat model lists it with the other shared errors.

An independent tester looked for a rule that escapes the argument, and found none. The scenarios `unseen_drift_*` of `check/` show the case, and
`TestAReplayOfEveryJobStopsWorkersThatDriftAlikeForTheFirstTime` the remedy.
