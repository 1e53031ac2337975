# Power cuts on separate machines

**The question:** do this release's new writes survive a real loss of power? A killed process keeps its unsynced writes, so one machine cannot tell.
They are the new job record, submissions of many entries, the parts of a disputed state, outputs that are sent from a trace, and downloads that begin while their batch runs.

The smallest cluster that answers it has eight machines: three coordinators, three with workers, a client that keeps its power, and a saver that loses it.
They run [`check/machine.py`](../../check/README.md#on-several-machines), and `check.py` judges the record.
It was played on a0b6ae58, while a find could still be mended, on e18ee3db, and on 78ee70ff, the last commit that changes the product.

## The faults

The load lasts 330 s. There are 13 workers, of which two are volunteers and five cheat: two lie, one flips bits, one delivers false outputs, and one goes mute.
The jobs have files, chains, threads, generated code, buffered writes and states of 4 MB.

| who | what |
| --- | --- |
| coordinators | Five power cuts of all three at once, one of them with every worker too. Five of a single one, after which one came back empty, and one with a disk from 40 s before. A partition, a one-way partition and a pause. |
| workers' machines | Three more power cuts, after one of which the disks were empty. 25 s with 5% of the packets lost. |
| the saver | Six power cuts. |

As a control, each machine kept appending to a file that it never synced.

## On a0b6ae58

**Nothing confirmed was lost or changed, no output was wrong, and no honest worker was blamed.** The seed was 7311.

It had 3,262 jobs and 11,156 calls. The evidence of all 108 verdicts verified offline, and 26 of them were retakes. The saver had 18 batches confirmed, and found them whole in 47 readings after a cut. All three backups succeeded.

The unsynced file was empty after each of the 32 cuts of a machine.

One rule broke, twice: `logs` marked the true lines of a recalled result as unverified. That errs on the safe side, but the manual did not say it. It does now, and [the rule allows it](changed-tests-after-a0b6ae58.md).

## On e18ee3db

**Every rule held.** The seed was 9157, and the faults were the same. The last commit of the product, 78ee70ff, came during this run, and only takes out the early fetch of a program.

It had 3,519 jobs and 12,387 calls. The evidence of all 128 verdicts verified offline, and 30 of them were retakes. The saver had 29 batches confirmed, and found them whole in 96 readings after a cut. All three backups succeeded.
The unsynced file was empty after 31 of the 32 cuts. One machine of workers had written most of it back.

While the client read the last results, the workers' idle machines played `restore`, `colluders` and `commands`. The two clusters together took 6.3 core-hours.

## On 78ee70ff

The question: does the same hold on the release's own code, after that revert?

**Every rule held.** A second checker, who wrote neither the product nor the kit, played it once, with the seed 5483.
The schedule of faults had not been kept. Its power cuts were rebuilt from the record of e18ee3db, and the partitions, the pause and the lost packets were placed anew from the table above.

It had 3,360 jobs and 10,824 calls. Of those jobs, 3,178 were accepted, 124 fail natively too, and 58 were cancelled. The evidence of all 130 verdicts verified offline, and 20 of them were retakes.
The saver had 19 batches confirmed, and found them whole in 53 readings after a cut. All three backups succeeded. No process exited by itself, and no log has a panic.
The unsynced file was empty after each of the 32 cuts. The cluster took 3.5 core-hours.

Four rules had no case, as on e18ee3db: those of `exec`, of alarms, of a cancel during a recheck, and of a long run that resumes.
