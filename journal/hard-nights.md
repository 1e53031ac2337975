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
