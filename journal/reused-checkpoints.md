# New checkpoints are written over old ones

This replaces the times of an executable's checkpoints in [checkpoints by the clock](checkpoints.md) and in [running to the exit](run-to-the-exit.md#checkpoints).

## The problem

Nobody knows how long an executable will run, and its trace file could only grow. With room for eight checkpoints, each leg had to be as long as all before it. A restart lost up to half of a run, or three quarters
after some hours, and a machine that is switched off each night could never finish a run of days. A test of resuming failed for that, and [was weakened](runs/changed-tests.md) when it should have been believed.

The other bound is wear on a volunteer's disk: a run of 40 s with 100 MB of memory should write no checkpoint at all.

## The options

The counts are worked out for a limit of 176 MiB and a run of a day. Only the first and the last were built.

| option | held; written | a restart loses | |
| --- | --- | --- | --- |
| legs that double | 7; 7 | up to three quarters | |
| legs of an eighth, and the file only grows | 34; 34 | an eighth | The disk that each attempt sets aside would be four times as large. |
| the same, and holes are punched in the file | 8; 34 | an eighth | It is the least code. But some file systems have no holes, and there a worker would fill its owner's disk. |
| a file for each checkpoint | 8; 34 | an eighth | The confined child, the store and the search for unfinished runs would all have to know of several files. |
| **legs of an eighth or an hour, written over old ones** (716931f) | 8; about 40 | an eighth, or an hour | |

## The rule

A state becomes a checkpoint once both of these hold.

- **It is paid for.** A run earns one with 2 s for each MiB of its limit on memory, or with 10 minutes. It starts a minute ahead, which is 30 MiB.
- **The leg is long enough**: an eighth of the steps before it, or an hour.

The file has a shelf for each checkpoint, and one for the chunks of the job's files. When all are in use, the checkpoint whose neighbours are nearest gives up its shelf, so those that stay are spread over
the run for disputes. The file does not record which checkpoints are whole. A reader checks every chunk of one before it uses it. So a crash in the middle of writing over one needs no rule of its own,
and a rotten byte in one checkpoint no longer costs all the later ones.

The test of resuming spares 1,785 steps, where it spared 1,250 and needs 1,500.

## What is worse

- Checkpoints no longer share the memory that has not changed, since freeing one would then need a count for each chunk. The rate above already allowed for all of it.
- A run of a day writes about six times as much, which is 7 GB at that limit.
- Each checkpoint keeps what the job's files then held, for good. So checkpoints stop once those contents fill twice the limit on disk, and a program that rewrites its files can lose more in a restart.
- The lists of a freed checkpoint's chunks stay, and are not counted in the disk that is set aside. They are 0.06% of it.
- A worker with room for one checkpoint loses the whole run if it crashes while it writes the next.
