# Failures that were never explained

Each was seen at or before 7d183a9, most of them once. Nobody has looked into them since.

| what happened | where it is recorded |
| --- | --- |
| `TestRealPrograms/numpy` waited two minutes in vain for a verdict. | [the cost of real programs](../cost-of-real-programs.md) |
| `TestScripts/lost` timed out, and its log is gone. | [changed tests](changed-tests.md) |
| `TestAPressingBatchCostsNoWorkerTheAttemptsThatItHasQueued` failed, and then passed. | [first checks](../first-checks.md) |
| `accept real_size` stopped for 180 s. | [delivery](../delivery.md) |
| A night with faults in the jail had not ended after 170 s, and 14 of 104 bare runs of miniWeather differed from the rest. | [earlier figures](earlier-figures.md) |
| Two leaders were deposed while 60,000 disputes drained on 7 cores. | [the first drills](drills.md) |
| A night's last job waited for 4, 6 and 124 s. | [separate machines](separate-machines.md), [full size](full-size.md) |
| A host of workers was killed. | [the rehearsal](rehearsal.md) |
| A run of the independent check on ten VMs lost the confessions for 9 verdicts. | [that check](independent-check.md) |
| `boinc_long` got slower. | [full size](full-size.md) |

## The trusted share in the siege by one party

The siege by one party that sometimes passed its limit on trusted work [has been explained](../long-or-slow.md).

## Seen once after legs and ranks

- In the kit's `storm_of_ranks_whole`, on d7413a24, `status` showed nothing open for 115 s. A replay then named the silent liar of a recall.
- In `drill disputes`, at a load of 260 on 32 cores, 313 workers lost their node and one honest run timed out.
- In one of three runs of `drill herd` with the leader killed, 505 streams of the other nodes were dropped.

## A night of two jobs that did not end

On ad7baa09, on a busy machine, `TestAnAuditWaitsForTheOutputOfARecallsReplay` waited 180 s in vain for its first batch. Its node's own slot is drained, so a job that came to need a replay would wait like that, but nothing shows that one did.
It did not come again in 678 runs: 654 of them with 50 or 60 at a time on 8 cores, and 24 with the process paused for 6 s.
A [sampled stretch](../bugs/b2-flaky-30-sample-catches-the-colluders.md) causes just such a wait, once in 6,250 runs, and [did so with shorter jobs](../bugs/b2-flaky-43-a-sample-refutes-the-colluders.md). The test now has a spare job.

## Five batches that each kept one recall open

On 3928275e, on starved cores, `exec` had not ended after 300 s in the kit's scenario `commands` ([the record](promises-on-3928275e.md)). A later reading of that record found five batches with exactly one open recall each.
Before that, three of them had shown one more open recall than they had recalls in all. So that one is probably no job, but the count that stands for a backlog which reaches the batch.
What the backlog waited for is not in the record, since `status` gives reasons only for running batches. The oldest batch's own recalls were still ending, one in 10 to 40 s, until shortly before the last reading.
We do not know whether 810e1c4c would have done the same. `check/run.sh BINARY FOLDER --seed 90417 commands` on 0d91a24b, on six quieter cores, ended and kept every rule, with 81 recalls. A seed does not fix the timing, so that explains nothing.
