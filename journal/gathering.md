# Many outputs are copied into one input

## The problem

A job could name 64 inputs, because its state has a bit for each, and a name is looked up in each in turn. An ensemble's mean needs 10,000.

## The options

Only the last was built. The sizes are by arithmetic, for 10,000 members.

| option | why not |
| --- | --- |
| Raise the limit | Each task and each statement would have 1.3 MB of mounts, or up to 320 MB with small outputs, which travel inline. The worker would download all of each output for one file. |
| An index that points at the members' packs | No byte is copied. But reading rights, drops, losses and staging would each need a second way to find a job's blobs, and the worker would still fetch whole outputs. |
| A tree of jobs that each gather 64 | It needs no change, but 160 jobs copy everything twice, and the lab must write them. |
| **A node copies what the job takes into one ordinary input** | Chosen. Workers, the referee and the formats do not change. |

The job's record lists the members as it lists downloaded copies, so alarms and recalls needed no new rule. A retry puts the members back, redirects those with an alarm, and gathers again.
The batch's digest is taken before the gathering, so a repeated `submit` reads nothing, and works after a drop.

`BATCH/*` refuses a batch in which any member lacks an output. `--after` leaves such members out, but there each missing job shows. Here a biased mean would not.

## Figures

With 10,000 members, a quarter of them with 60 kB, on one node of a busy machine, `submit` took 3.0 s and the job 5.6 s. The node's memory peaked at 270 MB over the whole trial.

## What it costs

The gathered bytes cross one node, and are stored again. `report` cannot say which members the job has read. A bucket's latency is hidden by reading 32 outputs at once, which was not measured.

## `--keep`

A MITgcm member returned 299 files. Filtering the download would have saved nothing on a worker's uplink. Filtering the output's pack would have put the patterns into the task, the receipt and the referee.
So the jail removes the other files at the exit, and the patterns are part of the program. The price is that other patterns run every member again.
At first a job failed only if no pattern matched. An independent check then lost every restart file, with exit 0, to a slip in one of two patterns. Now each must match.
