# An independent check of the hard nights

A reviewer who wrote none of them read `hard_nights.py`, `limit.py` and their drivers at 81c71208. It ran `test_limit.py`, and worked out the limits of seeds 0 to 199. It played no night.
**They can be frozen.** The limit has the three parts that the targets name, and each night is of its row's kind. But it is a bound only for the workers' honest time.

| median | `few_runs` | `changing_fleet` | `many_lost` | `thin_uplinks` | `late_turn` |
| --- | --- | --- | --- | --- | --- |
| the limit, which the work always decides | 57 s | 56 s | 55 s | 56 s | 56 s |
| the longest run, over the limit | 0.53 | 0.24 | 0.34 | 0.31 | 0.26 |
| the outputs, over the limit | 0.004 | 0.006 | 0.004 | 0.10 | 0.007 |
| the limit with no trusted slots, over the limit | 1.07 | 1.06 | **1.19** | 1.06 | 1.07 |
| the same if the liars counted in full | 0.95 | 1 | 1 | 0.96 | 0.90 |
| the same if the three nodes made runs | 0.73 | 0.74 | 0.71 | 0.76 | 0.72 |
| the longest run on the slowest machine, over the limit | 0.87 | 0.79 | **1.09** | 0.43 | 0.37 |
| runs for each slot | 2.7 | 3.6 | 2.4 | 4.5 | 5.0 |

The numbers below are those of [the questions](../hard-nights.md#what-to-check-before-the-nights-are-frozen).

1. **Can the targets be reached?** Reading cannot show it. `many_lost` is the doubtful one. With no trusted slots it starts at 1.19, and a worker's own costs add about a tenth. That leaves about a tenth for all that 13 departures waste.
2. **Is the limit a true bound?** For whole runs on the workers, yes. Two things could beat it.
   - A liar's run is true until its lie, which comes halfway on average. A design that kept that part would gain about 2%, or 5% in `late_turn`. The estimate of 1% is too low.
   - The nodes have the time of six quick machines, and the limit leaves that out. They are drained, but no check keeps a design from moving work to them. So quote `coordinator_cpu` beside each ratio.
3. **Is it too low?** Trusted slots shorten it by 5 to 7%, and by 16% in `many_lost`, where the question says at most 12%. They are capacity that is there, so that follows the definition. It makes the targets harder.
4. **Is `thin_uplinks` hard enough?** A state takes 10 s on the median uplink, as long as a run. But the outputs need only a tenth of the limit, so it says little of large outputs. Its median of 2.61 is just under the row's 2.7.
5. **Do the quotas distort it?** Not checked. The bare times are divided by the same share that the quotas give.
6. **What is missing.** Besides that list, no night requires a cheat to be named, and `measure/hard` exits 0 when a target is missed. The large batch of `small_beside` has no target.
7. **Does the simulator play the same?** It gets the same jobs, speeds, links, arrivals, notices, departures and turns. It is 0.53 too kind to `thin_uplinks`, so only real processes can judge that night.

## Is each of its kind?

| night | what it has |
| --- | --- |
| `few_runs` | The longest run is 4.3 times the shortest, and the median declared length is 2.8 times the true one. It also has a liar and two lost machines, which its row does not ask for. |
| `changing_fleet` | Speeds differ threefold, where its comment says fourfold. It doubles, and then loses only a tenth. |
| `many_lost` | A third of the machines leave within the limit. |
| `thin_uplinks` | 15 of 22 uplinks are thin, and two machines cheat. |
| `late_turn` | The owner has 23% of the untrusted capacity. It has no accomplice, so no wrong result can be accepted. |
| `small_beside` | A small batch's limit is one run, of 2.7 s. Two runs in turn take twice that, so the target leaves about 5 s for all waits. |

Single seeds differ by 0.3 and more, so a median of five can pass or miss by chance. Judge on seeds that no tuning has seen.
