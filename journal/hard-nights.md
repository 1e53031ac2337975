# Measure six hard nights, on machines that are slower than a core

**The problem.** The lab's night and the large night are too kind. People declare round lengths that are several times too long, a rented fleet takes hours to arrive, and most volunteers have thin uplinks.
An earlier study of 810e1c4c had found 1.6 to 3 times the limit in such nights, and 11 to 19 times for a small batch beside one. No workload in `measure` showed that.
One such night also varies by 0.3 and more, so a change to the scheduler needs dozens of nights before its gain can be seen.

**The rule.** [`hard_nights.py`](../measure/hard_nights.py) defines six nights, which `accept` and the simulator both play. Judge a change on many simulated seeds, at both clocks, and confirm it on real processes.

## The limit

It is the latest of three times, so no design could beat it: two runs of each job on all that is there, the longest run on the quickest machine, and the outputs over the links.

- **Trusted slots count,** unlike in the other nights' ideal, since a design could give them ordinary runs. So does a machine that cheats in only some runs, and one that will turn, until it does.
- A machine counts until it leaves, as if nothing were lost with it. A run may move to a quicker machine for nothing.
- The work decides the limit of every large batch here, and the longest run that of a small one. Two of the longest run in turn take at most 1.25 times the limit.
- `test_limit.py` tries every schedule of 300 tiny nights. None beats the limit, and some meet it.

## How to fit them into minutes

Runs must be long beside the fixed waits, of which the longest common one is 20 s. With a limit of 55 s, a night takes up to three minutes, and five seeds of all six would take 80 on one host.

| option | |
| --- | --- |
| Shorter runs | With runs of 5 s, `many_lost` had 1.81 in the simulator, and only 1.39 with a clock 60 times as slow. It would have measured the miniature. |
| Fleets of five machines, side by side | Not built. A draw among so few parties is another problem. |
| Slots that sleep (`--misbehave slow`) | Not built. They rebuild states at full speed, which hides a main cause, and a cheat cannot also sleep. |
| **A quota of processor time for each machine** | Chosen. The quickest have a fifth of a core, so a night needs 5 cores and six fit side by side. It needs no change to twinstep. |

The price is that a worker's own costs count five times: 0.05 s for a run, 0.6 ms for a step, and 0.005 of a core at all times. That is about a tenth of the work, where a real night has 3%.
A node gets two machines' quota. With none, its timing of a run would make every worker look five times too slow.
A run has 128 steps, by `--function`. Automatic steps would give it twenty, and so no section to sign, where a run of minutes has thousands. With 256, the steps alone took 0.15 s of each run.

[On 810e1c4c](runs/hard-nights-on-810e1c4c.md) the medians are 2.14, 1.61, 2.22, 2.61, 1.79 and 15.5. That page says where the time goes, and how far off the simulator is.

## Wrong guesses

- **That a probe could correct for the host.** With six nights at once, the bare runs had every hardware thread busy, and a night's tail had few. `host_slowed` was as low as 0.77, and a better scheduler would have made its own host slower.
  On a busy host `coast.c` took 0.15 to 0.27 s for one run. With `-DSTEADY` each cell waits for the one before it, and it takes 0.50 to 0.55 s. `host_slowed` is now within 2% of 1.
- **That the cheats could have an owner each.** In one simulated night of 24 they were paired, and the job rightly ended both-wrong. They now share an owner, so every job must be accepted.
- **That the gap between the two clocks was the fixed waits.** In a variant of `changing_fleet` it was 1.92 against 1.55. With whole cores and the same clock it was 1.63, so most of it was the workers' own costs.

## What to check before the nights are frozen

[An independent check](runs/check-of-the-hard-nights.md) answers these, and corrects the figures in 2 and 3.

1. **Can the targets be reached?** An earlier study's model of time played the first five nights, 40 seeds each, with `--clock 60` and whole cores. It was not made for machines that arrive late, and real ratios have been higher than its own.
   None of its designs helps `many_lost`, where a run on the slowest machine takes two thirds of the limit. That night may need a gentler fleet, or a placement that the model lacks. We did not look into the 2.02.

   | the model's median | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
   | --- | --- | --- | --- | --- | --- |
   | today's rules | 1.65 | 1.45 | 1.81 | 1.74 | 1.46 |
   | quick reactions | 1.55 | 1.47 | 1.78 | 1.43 | 1.42 |
   | and cuts and twins | 1.48 | 1.47 | **1.80** | 1.45 | 2.02 |
   | the target | 1.5 | 1.4 | 1.45 | 1.4 | 1.5 |

2. **Is the limit a true bound?** A machine with `lie:rate=1` counts for nothing, though a run that ends before its chosen step is true. We estimate that at 1%. A quota is kept only over each 50 ms, and a node has two machines' quota that the limit leaves out, since its own slots are drained.
3. **Is it too low to be fair?** Trusted slots are 4 to 12% of it, and a worker's own costs come on top. The other nights' ideal has no trusted slots.
4. **Is `thin_uplinks` hard enough?** Its median is 2.61 and not 2.7, with seeds from 1.99 to 3.37. Sixteen of its 18 last jobs had a lie, so it tests disputes on thin links more than deliveries. No night's limit is decided by its outputs.
5. **Do the quotas distort it?** `accept NIGHT --core-share 1` plays one on whole cores. Only the simulator has done so. The quotas were tried only with version 1 of control groups.
6. **What is missing.** Every machine has one slot, so hints play no part. A lost machine's connections close. No leader dies. The small batches are the same lab's. A real run this short has no checkpoint, so every state is rebuilt from step 0.
7. **Does the simulator still play what `accept` does?** Compare `describe` in `simulator.py` with `Rig.join`. Its nodes, links and notices are modelled, and its lab downloads only after acceptance.
