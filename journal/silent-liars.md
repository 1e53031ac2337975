# Name a silent liar from the marks that came with its root

## The problem

A machine that flipped a bit and then lost its disk was [refuted in its absence](absence.md), but got only a range of steps, and no verdict. So it went on working.
The same was true of a liar that never answers, and of one that an audit finds. Only the liar had the marks of single steps.

## How the marks get to the cluster

| option | |
| --- | --- |
| Ask for them once two roots differ. | That is a dispute. The check comes a whole run later, and the disk may be gone by then. |
| Upload them as a blob after the root. | Not built. If the root counts meanwhile, a liar sends none. If the draw is made meanwhile, it sends them only when it likes the result. So an attempt needs another state, with a timeout. |
| Send them only for a root that is new. | Not built. The reply would tell a checker whether its partner has the same root. |
| **Send them in the commitment, which is refused without them.** | Chosen. It adds no state and no wait, and roots and signatures are as they were. Only a root's first holder has them logged. |

They are in the log and the ledger, as small outputs are, so they need a bound: 256 KiB, which is about 60,000 steps. A run of 3,300 steps has 17 KB. A night of 40,000 such runs adds 0.67 GB to each node's ledger,
beside 400 GB of outputs, until it is dropped. Those figures are worked out from 4 bytes a step and 32 a stretch. The claims of roots that were not accepted go when their job closes.
If ledgers of long runs grow too large, the accepted root's claims can go then too, at the price of naming nobody in an audit.

## Why no honest worker is convicted

A worker that answers protects itself: it declines to sign if the program is to blame. An absent one cannot, so the referee must rule out each way in which an honest run can differ from its own.

| an honest run may differ because | so |
| --- | --- |
| it was in another state, which a fingerprint hid | The referee starts from a state whose SHA-256 the accused signed, and compares each later digest. |
| the program draws a random number, or reads the processor | All steps from there are taken in the checking translation too. If that stops or times out, nobody is convicted. |
| the jail fails to save something, so that the referee's restored run goes wrong | The referee's whole section must equal that of a witness which ran from the start. |
| the same, and the witness is a hostile lab's accomplice | The witness is a trusted replay, unless the accused has been convicted already. |
| it ran under an earlier jail, or another machine took those steps | Older jobs, finishes and inherited steps are not judged. |

The plan had only the first two. An independent review of it added the others. The replay costs one trusted run for each silent liar, and its batch waits for that. A liar with many lies at once can start as many as there are idle trusted slots.

What is left rests on the jail. If it failed to save something, a worker that had resumed from a checkpoint could differ from both the referee and the replay. And `verify` has no replay to compare with.

A false digest after true marks proves a fault too, but only somewhere in its stretch. We give no verdict for it, so that a named step stays exact for every accident.

## What went wrong on the way

The first evidence passed every test on the toy program, and did not verify for a real one. The referee kept chunks only for a question about one step, and the toy has none.

## Step functions do not get it

| | an executable of 3,300 steps | the night's step function |
| --- | --- | --- |
| claims of a run | 17 KB | 1.6 MB: 200,000 marks, with 4 bytes of fingerprint and 4 of sums |
| stored on each node, for 40,000 jobs | 0.67 GB | 64 GB |
| sent by workers | 1.3 GB | 128 GB |
| what it buys | a conviction | a number |

Fingerprints do not compress. With the stand-in's runs of 0.4 s on 32 cores, 64 GB in 1,000 s would be 64 MB/s into every node.
Marks of one byte with no sums would still be 8 GB, and would name a step too late once in 256 times.

Above all, it could convict nobody. A step function may keep state in a `SAVE` variable, and only the accused's own repeat of its run can rule that out. The root is refuted, the worker is exposed and its results are recalled without the step.
So a silent liar in a step function keeps its range. A lab that needs the step can submit its model as an executable.

## Verdicts that come late, or never

In [an independent check](runs/promises-of-legs-and-ranks.md), 3 of the last 17 runs broke a rule on naming. We found four causes by reading the code, and staged each in `naming_test.go`.

| what happened | why | now |
| --- | --- | --- |
| A batch looked whole for minutes, and then came a verdict with new recalls. | `settle` named a liar only in a job that was idle. The liar's own question had to time out first. | Naming begins once only late answers are missing, so the entry that decides the job also opens the audit. A witness puts its dispute aside, and returns to it if no verdict comes. |
| The trusted witness's node failed, and the liar kept its range. | A job had one audit, and a silent trusted witness counted as heard. | A lost witness is replaced, until the job has four trusted roots. |
| A recall of the same job took the audit's place. | We held that the recall's run is an opponent too. It is in a dispute, but only a trusted run can be a witness. | The audit comes after the recall. |
| The job had inherited an alarm. | Jobs with alarms were never audited. | They are, but for legs, whose start may be gone. |

The fix was left out of one release, since its long tests had not ended. An independent check then attacked it on paper.

| could it | no, because |
| --- | --- |
| blame an honest worker? | Only the time of the hearing has changed. It still takes a refuted root, a trusted witness and the referee's own steps. The accused has less time to answer, but an attacker could always silence it, so nothing rested on that. |
| accept a wrong result? | It acts only on a job that is decided. The job still closes only when it is idle, and a witness's dispute goes on with the same question. |
| make trusted work without bound? | Each audit needs a refuted root, and fewer than four trusted ones. One that is given up is not begun again. A hostile program that silences each witness now costs four replays, where it cost one. |
| loop within one entry? | `OpponentFrom` is cleared only while another reason keeps the recall pending, or once no opponent is lacking. Either stops the next audit. |

It adds a replay for a faulty machine whose answer is later than a whole third run, and would still have come. A night with no refuted root has none more.
And `wait` now waits for the replay that names a liar in a batch's last jobs, which used to begin after it had ended.

**What is left.** A job whose own output has proved wrong gets no second witness. So if the replay that exposes two colluders is lost just after the alarm, they keep their range. Their owners are suspended all the same.
`replayable` could allow that too, but such a job's recall has never been opened again, and we did not try it.

We had feared that a prompt verdict would replace the "refuted in steps" that `testdata/files.txtar` waits to see. But that job lacks a second party until the script has looked, so it is not decided.
The script passed 7 times of 7 on busy cores, and when it was made to look 10, 40 and 100 s late.

Four other things that the check reports stay as they are.

| | why |
| --- | --- |
| A lie from before an upgrade gets no verdict and no alarm. | Today's rules may give an honest job another output, so a difference proves nothing. The result is blocked, and `wait` exits 3. An alarm would be false for every honest job that the upgrade changed. |
| A step function's colluders, with no trace left, get no verdict. | It would take the claims above, and could still convict nobody. |
| A harmless false leg alarms a right output. | The later legs began from a false state. Only running them all again shows that it did no harm, and that is what `retry` does. |
| Honest drift in mid-run recalls results. | A liar can feign it byte for byte. |
