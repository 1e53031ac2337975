# A small or urgent batch overtakes long runs

## The problem

A grant was never taken back, and a worker started nothing until a slot was free. So a job of one second with the highest priority waited for a run of 15 minutes to end, and its check then waited for another.
In the hard night `small_beside`, the worst of five small batches took 13 times its limit. The roofline for a job is two runs in turn on machines of the usual speed, which is 2.6 times that limit.

## How a run makes way

| option | |
| --- | --- |
| Cancel the long run | Not built. Promise 2 keeps its worker a member, so the job would be owed a root, and hours of work would be lost. |
| Keep some slots free | Not built. A check goes to a drawn party, so every party would have to keep one, and half of these parties have one slot. |
| Run both at once | Not built. Each takes twice as long, and a volunteer's `--slots` would no longer hold. |
| Always save it, as [for memory](setting-aside.md) | Not built. That stops a run of 4 GiB for 9 s, and needs disk, where mostly only the slot is wanted. |
| **Let it stand between two steps, and save it only if its memory is needed** | The run already asks its keeper for a wish after each step, and the keeper now takes its time to answer. The new run starts at once, beside the rest of that step. |

## Who chooses, and what the leader believes

| option | |
| --- | --- |
| The worker sets aside any run for an urgent one | Not built. All of a new batch's first wave is urgent, and a worker knows neither labs, lengths nor priorities. The leader would have only its word. |
| The leader says so beside the log, as with [offers](offers.md) | Not built. A new leader would see a run that has stopped for no reason. |
| **The grant names the attempt that it overtakes** | One field, which no rule of the game reads. `Hasten` can name one later, for a run that has ended up behind a long one. |

The worker reports lost time as it does for memory. The leader believes that for as long as it has itself had the run overtaken. Those seconds also use up the one run's time that any worker with a limit on memory could claim already, so the two do not add.
A new leader does not know what earlier ones ordered, and believes one run's time.

A run is overtaken only while that keeps its loss within its own length. We thought of stopping an overtaker that turns out to be long, so that the bound would be strict.
But an honest job that is far longer than its trial would then be late and stuck, and be replayed. To excuse it would let a staller hold a small job for the length of a long one. So it runs to its end, and a batch of unknown length gets an eighth of the slots.

## What is small

We first meant to count jobs. But 31 jobs of an hour are a night, and 10,000 of a second are not. A batch is small beside a run if the fleet could finish all of it in half of that run's time.

## Each change

`measure/simulator.py small_beside --seeds 100`. The large batch's figure is its mean. Each row adds to the one before, and a median's error is about 0.15.

| | small batches: median | mean | the large batch |
| --- | --- | --- | --- |
| ca890a20 | 13.2 | 15.1 | 1.968 |
| first runs, checks and owed replays overtake, before any run is queued behind another | 4.84 | 4.98 | 1.964 |
| after a mishap, a trusted replay overtakes too | 3.72 | 4.13 | 1.962 |
| a worker that is rebuilding a state for a dispute counts as slower | **3.65** | 4.03 | 1.961 |
| with `--clock 60`, 40 seeds: before | 11.8 | 13.8 | 1.856 |
| and after | **2.87** | 3.12 | 1.860 |

With the mends below, and other work on the large batch, 100 seeds gave 3.45, and 60 gave 3.37 at f2b19c38. One night on real processes gave **5.6**, from one batch of 15.9 s; the other four had 2.6 to 3.5.
That was seed 7101, with `--core-share 0.16` on four cores that were also compiling. The median of five seeds has not been taken.
The other five hard nights moved by at most 0.02 in the mean of 12 seeds, from dd8751b0 to 1c3fb6f7.

With no mishap a small batch takes 7 to 8 s, which is 2.7. In most nights one of the 15 jobs meets the liar, and then takes a run, a check and a replay.

**A wrong guess.** We took the batches that still waited 15 s for a race with the end of a long run. All that we read had gone to an idle worker which was rebuilding a long run's state for a dispute.

## What the tests found

`sim/overtaking_test.go` has a stream of urgent batches that is more than the fleet can take, with and without elections. `small_beside` had shown none of these.

| what went wrong | the mend |
| --- | --- |
| A batch with no declared length was timed only once a worker had a place for it, so it never overtook. | It is timed at once if there are long runs. |
| With two runs standing aside, the worker let the wrong one go on, and the leader excused the other. | Each plan works out afresh which runs stand, from the names alone. |
| A party's draws lapsed while its runs were overtaken, or once those could be overtaken no more. | Their deadlines move too, and they do not lapse while the party has no way. |
| On real processes, a small batch of a new program waited for its admission test, on a worker whose memory was full. | A test waits 1 s for a slot and 5 s for memory. Then it runs beside the others, or a run is saved. |
| Each new leader let a run lose its own length again. It also believed only 2 s of the loss, since it had yet to time the batch. | The worker's figure counts toward the bound, and is weighed once the batch is timed. |

## An independent attempt to break it

It had a worker stall the run that overtakes, never start it, claim lost time through one and three elections, and flicker between draining and not. None gained a run's time. It found two things, which are mended and have tests:

- A batch with more jobs than half of the slots waited 9 to 20 minutes with no cheat at all. Its checks were kept for a [deal](dealing.md), which is put off for as long as every slot has work.
- A drawn worker could claim so much lost time that it had no way, and its draw then did not lapse: 9 minutes for 1. That excuse now rests only on what the leader knows, and a new leader moves no draw on a worker's word.

## What stands in the way

- A lost machine costs a small batch its timeout of 10 s and more, which is 9 times its limit.
- A new leader holds draws before it has timed the long runs, and a few of those lapse. That was so before.
- A wide job overtakes only a run that is as wide.
