# The independent check of the promises on 3e35aad

**No promise was found broken.** The kit ran once on one machine and once on ten, both with the new seed 1626. Nothing was run again.
The check had only the documents and the binary. Its kit is in [check/](../../check/README.md), and [the earlier checks](independent-check.md) have their own file.

## The runs

| run | jobs | accepted (with an alarm) | unresolved | fault verdicts | faults of nodes | faults of workers |
| --- | --- | --- | --- | --- | --- | --- |
| `storm` | 997 | 953 | 44 | 67, and 12 drifts | 15 | 17 |
| `parties` | 630 | 602, and 1 both-wrong | 27 | 90 | 10 | 13 |
| `colluders` | 833 | 800 (14) | 33 | 2 | 10 | 7 |
| `restore` | 656 | 629 | 27 | 19 | 11 | 10 |
| `commands` | 228 | 222 | 6 | 26 | 11 | 14 |
| `steering` | 1,371 | 1,279 | 92 | 13 | 13 | 25 |
| `doubts` | 1,527 | 1,418 (6) | 109 | 6 | 10 | 7 |
| ten machines | 3,467 | 3,238 | 229 | 142 | see below | |

The unresolved jobs fail natively too, or were cancelled on purpose. The rules excuse only those, and what colluders vouched for alone.
The alarms are in the two scenarios in which two parties collude. All 27 rules held, and the checker noticed all 52 doctored flaws.
The run on one machine took 15 minutes on eight cores.

The ten machines had two cores each: three coordinators, six with 19 workers, and a client, under six minutes of load. Every planned fault ran:
a power cut of each coordinator in turn, three of all coordinators at once (one of them with all workers too), two partitions, a one-way partition,
two pauses, a wiped coordinator and worker machine, a coordinator put back on an old disk, and 25 s of packet loss and delay. Power cuts dropped unsynced writes.
The cheats made 171 misdeeds, and there were 2,164 recalls. No machine or record was lost.

## What is new in the kit

| promise | what was seen |
| --- | --- |
| One receipt for a batch | In every scenario it verified against the real files, and refused a changed executable, input or output, and a missing output. It refused all 4 outputs that had been saved before their alarms. |
| Cancelling one job | All 53 confirmed cancels ended as unresolved, and no other job did for that reason. |
| A cancel ends no recheck | Three cancelled batches kept 25, 27 and 30 open recalls. Every wrong result in them got its alarm. |
| Pause, resume, priority | No job started in a pause, priorities outlasted the faults, and the batch behind never overtook grossly. |
| `logs` | An ended job's equalled the native output. In 171 replies with live lines, every line was marked. |
| A volunteer's pause | 147 pauses, 68 of them `now`, brought no verdict, fault or bar. |
| Resuming from a checkpoint | All 10 jailed runs that were killed in mid-run resumed, and the jobs' results were right. An 11th kill came just after its run had ended. |

## Findings

1. **A lone long job is run more often than twice, if its trial was short.** This costs work, and breaks no promise: protocol.md describes the deadlines.
   The jobs took about 20 s and their trial 0.3 s, and each was a batch of its own. Their first two runs always "missed the deadline". Five of the six jobs were given
   at least 3 or 4 runs, and one was given 8. All this was under faults; the kit did not try it without them, or with `--run-time`.
2. The runbook said that `cancel` gives up blocked recalls, and protocol.md said that it does not. The runbook was corrected before this commit.

## Changes to the kit

None was made during or after the runs above. The old scenarios' workloads, faults and limits are as they were. They now also try batch receipts and logs
once the faults are over. On several machines, the steering comes on top of the old load.

One old rule gained an excuse, since jobs are now cancelled. `p4_no_outcome_is_guessed` allows an unresolved job if its line says that it was cancelled, and
a cancel of that job or its batch had been asked for before the line was first shown. A doctored record shows that it catches any other. This change [was checked independently](changed-tests.md).

The new parts were tried once on 1dace2c, with seed 3. No promise was broken, but `doctor.py` missed five flaws, and was changed. No rule was loosened.

- Four flaws were planted in colluders' results, which the rules excuse by design. They are now planted only in records with no colluders.
- "A job starts in a pause" spoilt a status that overlapped the resume, which the rule rightly ignores. It now spoils every paused status.

Two more changes followed that trial. "A long dispute" now finds the first job that has a verdict. A resume now counts only if the worker's log names that very attempt.

## Not checked

- That a volunteer's pause costs no *standing*. The other faults bring timeouts, which cannot be told from a pause's.
- The exact order of priorities. The documents give none, so the rule allows the batch behind to start half of its jobs.
- Resuming rests on the worker's own log, and on runs of 20 s with 16 MiB. The rule needs only one resume. On the ten machines it was not judged.
- `--program` for batches that mix executables with the built-in model, and receipts of dropped batches.
- `logs --follow`, a worker that makes up its live lines, `--hours`, `--upload`, deadlines, `audit` and `retry`.
- All else under "Not checked" in the kit's PROMISES.md, such as speed, escapes from the jail, roles, and a lost majority.
