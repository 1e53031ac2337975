# A second attack on the draw

## The problem

[The first attack](attacking-the-draw.md) tried to win draws, and the draw held. But the threat model promises more than the odds of one draw. It says how many wrong
outputs colluders can get in a night, and that rests on every lost gamble being exposed and every recall needing a new draw. An independent attack, with the source,
went for those two rules, and for the code that was newest. It attacked d101f7e. The fixes are in 45d4477.

**The odds of one draw were not broken, and volunteers alone got nothing accepted. The bound for a night was broken in three ways, and so was the promise about `--trusted-share`.**
All but one of those are fixed.

The attacks were played against the real ledger and referee, with the toy program and with rigged draws. So they show that a sequence of moves works. They do not
show how often the scheduler would allow it: none was played through a whole night, or on real processes. Below, *p* is the colluders' chance of winning a draw, which is 0.2 at most for a tenth of the weight.
The tests are in `internal/protocol/ledger/hedging_test.go`, and that of the fourth attack is the last story in `testdata/colluding.txt`.

## What worked

Four of these have one cause. Colluders can get a spare attempt at a job for almost nothing: they let a first run go late, or commit a root that drifts in its first stretch. Neither exposes anybody.

| | attack | what it did | the rule now |
| --- | --- | --- | --- |
| 1 | **A staged drift.** An accomplice lets the first run go late, and the liar gets the next. If an honest party is drawn, the accomplice disputes a true step in the first stretch. Both open a made-up state, from which that step looks like drift. | The liar got a blameless verdict. Nobody is judged twice, so its lie was never exposed, and its party was not in doubt. It could gamble without limit, in a share *p* of the jobs that the gang starts. | When a job is accepted, each root with a `drift` verdict is compared with the accepted one. It is exposed if they first differ where a delivery need not look. |
| 2 | **A saved draw.** An accomplice is drawn to check a throwaway root, and goes late. A party in doubt then lies in the same job and wins its draw. The result is recalled, and the accomplice commits the lie. | The recall ended as confirmed, with no draw. The colluders knew that before they lied, so they risked no suspension. It takes three won draws to set up. | A run ends a recall only if it was drawn for the recall, or to check the accepted root. The attempt's field `drawn` has gone. |
| 3 | **Probing the trusted share.** The job was picked or not at its second commitment. Colluders make the first two with throwaway roots. If the job then gets another run, it was not picked. | With `--trusted-share 0.5`, 0 of 37 lies were picked. | Each root is picked or not when it is committed for the second time. |
| 4 | **Both-wrong over the checker.** A late first run and the liar are wrong at the same step. | The job ended both-wrong, although the honest party that was drawn had committed the true root. | If either side was late, any other attempt that stands or runs prevents that outcome. |
| 5 | **Using up a job's attempts after its trusted replay.** Two parties commit the same wrong root again and again. | A root that a replay overrules did not count as a failure until the job was accepted. So they kept their rank, an honest party that had failed earlier stayed last, and the job was given up after 64 attempts. | Such a root counts as a failure at once. |
| 6 | **Lying just before a batch stops,** at its deadline or by `cancel`. | The honest check was called off, so the lost gamble exposed nobody. The gamble that was won stayed accepted, with no recall. | **Not fixed.** [The threat model](../../docs/internals/threat-model.md#two-parties-who-collude) now states it. |

The first attack works only on step functions, since an executable cannot drift. It needs two forged fingerprints, which the threat model allows. The test uses fingerprints of one byte,
so that a short search finds them. No fingerprint of four bytes was forged.

Nobody thought of the fifth. The fix for the third changed which random numbers a night uses, and seed 668 of the nights of faults then gave a job up. The old code passed all 10,000 seeds by luck.
With the fix, they pass again.

We considered two fixes for the sixth. The checks that are under way could go on after the stop, but a lab cancels in order to free the fleet. Or each unchecked root could recall what its
party has had accepted since, but every honest party has such roots at a stop. Both change what `cancel` and `wait` mean, so neither was built in haste.

The fix for the first has a price. An honest machine whose first drift comes in the last stretch may now be exposed, because an outline shows only the section. That brings recalls and doubt, but no blame.

## What was tried and failed

**Power cuts while checkpoints are written over.** Each of 300 runs of the test program `logbook` was cut four times, with 1 to 8 checkpoints. A cut tore the last write, undid parts of up to 60 earlier ones, and
sometimes shortened the file. Every run ended with the true root, and gave all four answers that it was asked for. After one more cut that followed the commitment, 1,012 of 1,200 answers were "unavailable",
which is allowed: trace files are not synced. No answer was false. This test took 100 s and was not kept. It has been [written again](weakened-tests.md).

## What was only read

None of these was run.

| idea | why it seems to fail |
| --- | --- |
| Predict or repeat the draw's random number. | The leader takes 32 bytes from the system for each entry, after the root is in the log. A draw that is asked for twice is held once. |
| Use a draw that counts at once, or choose which of several vouchers is checked. | It is still a draw among the same weights. Missed draws count against the root, whichever of its holders was checked. |
| Lower the honest weight. | Only a party's own convictions, or the operator, lower it. |
| Gamble under volunteers' fresh names. | Such a result is always recalled, and a lost recall suspends the registered accomplice. |
| Get a free second draw by pausing or handing back. | The draw counts as missed. |
| Claim a false length. | The length is under the root, so it is a wrong step. An examination's time is bounded by how long the worker really held the job. |
| Copy another worker's root or output. | Orders, blobs, verdicts and evidence give a worker or its owner only its own. A request for a live log holds only the attempt's id. |
| Attack a node or a terminal through a live log or an excuse. | A reply is bounded and is dropped unless somebody waits for it. The command line removes control codes. |
| Harm through a change of priority, the cancel of a job that has ended, the commit interval, the sizes that are asked in bulk, or early downloads. | We found none. An early download stays hidden until the job is listed again without an alarm. |

One small gap was read and not reproduced. If the party that is drawn to check a lie really drifts before the lie begins, it is the one that is refuted. That draw counts neither for nor against the
liar, who gets another. It adds about the fleet's rate of drift to the odds, and colluders cannot cause it.

## What is left

- The simulator's gangs play none of these attacks, so the measured 1.75 wrong outputs a night does not include them.
- These attacks and their fixes have one author, so they are not independent.
