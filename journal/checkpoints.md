# Checkpoints by the clock

An executable now writes [new checkpoints over old ones](reused-checkpoints.md), at the rate that is chosen here.

This replaces the number of checkpoints in [the commitment](commitment.md), and the length of an executable's stretches.

## The problem

An executable's checkpoint is all of its memory. A run of 20 s with 100 MB wrote 574 MB to its owner's disk, for 4 MB of output, and a run of
any length wrote up to 1.1 GB. The checkpoints were there for two rare events, a restart and a dispute. Until outputs were delivered from the root,
every job also needed the one before its last step.

The number of checkpoints followed from the job alone, and a job does not say how long it takes. So a run of 20 s got as many as a run of a day.

## The options

| option | a run of 1 minute; of 15 minutes; of a day | |
| --- | --- | --- |
| as it was | 6 to 11 for each | |
| a smaller fixed number | 2; 2; 2 | Not built. A short run still writes 200 MB, and a restart loses eight hours of a day. |
| a number that follows from the limit on a step's time | 1; 7; 7 | Not built alone. That limit is usually ten times the real time. It is used for the disk that a job reserves. |
| one checkpoint, replaced every few minutes | 0; 2; 240 | Not built. It needs the least space, but writes the most, and a trace file can only be appended to. |
| **seven places, of which a run skips those that come too soon** (e13f000†) | 0; 2; 7 | |

The counts are worked out for a limit of 176 MiB and steps of half a second. A run earns a checkpoint with 2 s for each MiB of its limit on
memory, or with 10 minutes if that is less. At 2.4 ms for each megabyte, checkpoints then cost about a thousandth of a run.

The root does not depend on the clock. A skipped checkpoint is zeros in the place of the state, so the file's offsets still follow from the job.

## Longer stretches

A profile showed the digests next. The SHA-256 of a state costs about ten times its fingerprint, and a run of 20 steps had six of them. An
executable's stretches now have at least 32 states, or a third of a short run, and its first and last are no longer short. Every state
keeps its fingerprint, so a flip is still named at its step. `program check` now suggests steps long enough for 2% of commitment, where it allowed 3%.

The price is that the referee re-runs up to 32 steps for a sample or a silent worker, where in a short run it re-ran 4 to 12.

## What it gave

Megabytes on the trace file of one run. [The entry on huge pages](huge-pages.md#results) has the processor time of the same runs.

| | before (fd3286e†) | now |
| --- | --- | --- |
| a stencil over 100 MB, for 20 s or a minute | 574 | 4.2 |
| MITgcm's gyre, 21 s | 111 | 6.0 |
| miniWeather, 44 s | 116 | 5.7 |

On a cluster of real processes with 57 jobs of the stencil, a liar, a worker that flips bits and a killed leader, the workers wrote 21 MB for each run (one run, at c8250fe†).
That includes the outputs' packs and the states of four disputes, each of which named its step. An independent check had measured 645 MB.

## What else assumed a near checkpoint

A dispute about a short run now recomputes it from the start. Four waits had relied on that never happening. Each has a test.

| wait | what would have gone wrong | now |
| --- | --- | --- |
| for an answer | It allowed a 16th of the run for rebuilding a state. | `trace.ReplayTime` says what the question needs, and the leader allows twice that, since the answer shares a core. A question that needs no steps gets no such time. |
| for an answer behind another | A worker makes one large answer at a time, so a quick one could time out behind a replay. | It is also allowed the longest answer that was open when it was asked. That is fixed once, or a worker could add to it for ever. |
| for progress after a restart | Only a step above the highest so far was progress, so a run that began again looked stuck. | A lower step counts too, three times (8646342†). |
| for progress after a failure | A worker repeats a failed step before it commits, and reported nothing on the way back to it. | It reports those steps (c8250fe†). |

We first let every change of step count as progress, reasoning that a staller can invent higher steps just as well. The simulator's night of faults then failed on 4 of
300 seeds: a run that went to and fro kept its job open for as long as the night lasted.

## What is worse

The first and the last of these [have changed](reused-checkpoints.md#the-rule).

- A restart loses up to 10 minutes and an eighth of the run. A worker that is stopped in good order does not save a checkpoint first.
- A dispute, a sample or a failure costs a worker up to one more run of a short job, and a silent liar is waited for that much longer.
- The rebuilding is timed as if all steps were equally long. Half a run is added to every wait, which is all the slack that an uneven model has.
- A long job still reserves disk for seven checkpoints, though a run of 15 minutes uses two.
