# Pace checkpoints by a state's true size

This replaces the rate in [new checkpoints over old ones](reused-checkpoints.md#the-rule).

## The problem

The stories of the hard nights' last jobs had disputes of 20 to 28 s and openings of 15 to 39 s, where a whole run took 10 to 35 s. Each began by repeating the run from step 0, on half of a core.

A run paid for a checkpoint as if it filled its limit on memory, and no program has a limit under 64 MiB. So a run under 68 s had none, though its state was 0.4 to 3 MB.
A lab that asks for a generous limit had the same trouble at any size.

## The rule

A run pays for the bytes that it writes: the memory that is in use, and what its last checkpoint added of the job's files. The rate is still 512 KiB/s.
The head start of 30 MiB is now earned, by writing at twice that rate in the first minute. If it came at once, each run of a quarter of a second would write all of its states.

A job whose limit is under 30 MiB has the head start at once, as before. So no run that leaves its files alone has fewer checkpoints than it had.

## Options

Means of the simulated seeds 1 to 40, with errors of 0.01 to 0.03.

| | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| before, when the simulator charged 0.56 of a run for any state | 1.96 | 1.50 | 1.87 | 1.76 | 1.67 |
| **the same product, charged for the true way from step 0** | 2.01 | 1.48 | 1.84 | 1.77 | 1.71 |
| **by true size, at twice the rate in the first minute** (91ef59d5) | 1.77 | 1.48 | 1.80 | 1.63 | 1.55 |
| at four times | 1.77 | 1.47 | 1.79 | 1.62 | 1.56 |
| at eight times | 1.77 | 1.47 | 1.79 | 1.66 | 1.56 |

The gain is the step between the two bold rows. The simulator now asks the real rule which checkpoints a run would have, and charges for writing them.
That also makes its long runs' answers cheaper, which is no gain of the product.

## An independent attempt to break it

It asked for the size before every fingerprint in the real jail, and every root of the corpus and of the tests of ranks and processes stayed the same.
In 60 cases of limit, size and length, a trace could outgrow what the leader expects of such a run, but never what was set aside while it ran. The leader then counts its true size.
It did not try a program that rewrites its files on a real disk.

## What is worse

A small model's run of a few seconds writes up to 1 MiB/s to its worker's disk, where it wrote nothing. That was already the most for a run of 68 s.

## What stands in the way

An answer still takes the whole stretch of its step, which is a quarter of these short runs. With answers that take no steps at all, `few_runs` would gain 0.04 more, `thin_uplinks` 0.07 and `late_turn` 0.02.
