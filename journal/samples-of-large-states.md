# A sample should not cost a volunteer a whole state

**This is a design. Nothing of it is built,** and all figures but the first are arithmetic.

## The problem

[The sample](delivery.md#the-sample) re-runs one stretch of one job in 100. The worker rebuilds the state before that stretch, and uploads it. An earlier study forced one
at 1 GiB, on 810e1c4c: it cost the worker 88 s, 2.2 GB of writes and an upload of 1,079 MB. At 4 GiB and 20 Mbit/s the upload takes 30 minutes. The large night has 1,000 samples, or 4.3 TB.

The sample looks for a flaw in the jail that both of a pair share, and the referee does not. So "as much" means that it finds as many such flaws, wherever in a run they show.

## The options

Take the large night: 100,000 runs of 1.5 hours, each with 20 stretches. Let a flaw touch a share *p* of the jobs. The middle columns give the expected finds, over *p*.

| | if it shows in every stretch | in the second half | once, anywhere | trusted core-hours | uploads |
| --- | --- | --- | --- | --- | --- |
| today | 1,000 | 500 | 50 | 75 | 1,000 states |
| replay 50 whole jobs | 50 | 50 | 50 | 75 | none |
| re-run only the first stretch | 1,000 | 0 | 50 | 75 | none |
| replay from the start, as far as stretch *j* or beyond with a chance of 1/*j* | 1,000 | 91 | 180 | 270 | none |
| draw as today, and replay from the start to the end of that stretch | 1,000 | 500 | 525 | 790 | none |
| windows of milliseconds inside a step | only if it shows in nearly every window | | almost 0 | under 1 | megabytes |
| **draw as today, and ask the quicker holder. If both are slow, replay from the start.** | 1,000 | 500 | 55 | **82** | 990 states, **none on a thin link** |

The last row takes the large night's mix, where nine slots in ten are rented machines with 1 Gbit/s. Both holders are then volunteers in about one job in 100, and a rented machine uploads a state in 35 s.

We first guessed that whole replays of fewer jobs check as much, since they re-run as many steps. They do not. A flaw that depends on the kind of processor shows in many stretches of few pairs, so
the number of pairs counts, and not that of steps. The weighted prefix looked like the answer to that, until the second column: a flaw that begins late, in a model's spin-up or its output, is found five times less often.
Only a replay that goes as far as today's stretch is never worse.

## The design

1. Keep the draw of the job and of the stretch.
2. Ask the holder with the quicker link. Both have the same root, so either state will do.
3. If that upload would take longer than some minutes, ask for a plain delivery. A trusted worker runs the job from its start, and stops at the end of the section that has the stretch.
   The root's outline is in the ledger and has that section's hash, so no worker is asked anything, and none learns that it is sampled. A leg starts from its stored start.

A worker that feigns a slow link gets more of its run checked, and not less. It can raise the trusted work tenfold, to a quarter of a percent of the fleet's. A fleet of only volunteers pays that too.

Step 3 is a new want in the game: a trusted run that ends early, and whose prefix is compared with an outline. So it needs an independent attack, and a term in the simulator.

## What would check more

A referee finds nothing if its processor is of the same kind as the pair's. And a pair of two kinds has already made this check, on all of its run, for nothing. So the samples could go only to
pairs of one kind that differs from the referee's. Workers would have to report their kind. A false report gains nothing, since the sample is no defence against colluders.
