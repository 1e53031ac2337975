# Measure the target nights in miniature, and hold the simulator to them

**The problem.** The night came to take half as long again, and no run showed it. On 32 cores the coordinators had 12 replay slots for 32 workers, where the lab has 29 for 3,000.
No workload lost a machine for good. The simulator charged nothing for the jail, the nodes' links or the download, and had never been compared with real processes.

**The rule.** A miniature has one slot for each core that is left, and its hour is 16 s (the lab's) or 12 s (the large night). It keeps the runs for each slot, the departures for each run, and the trusted share.
Bytes shrink with the clock. `accept` hands the simulator the same jobs, machines and departures, so only the draws, the drifts and the lost messages differ. [The runs](runs/miniatures-on-f12b5150.md) have the figures.

| how to have 1% of the slots trusted | |
| --- | --- |
| Set `replay_slots`. | Each node has at least one, which is 11% of 28 slots. |
| Run 300 slots on 32 cores. | Not built. An idle slot would speed up the others, which hides the tail and the departures. |
| Run 100 slots that sleep for three quarters of the time. | Not built. A worker has one `--misbehave`, so it could not also drift. |
| **Drain the nodes' own pools, and trust one worker that sleeps** (0e8fb004) | Chosen. It needs no change to twinstep. But a replay then takes 3.7 runs, and one more or less moves the ratio by a tenth. |

So with its own 0.27 trusted slots, the lab's miniature varies from 1.83 to 2.63 in the simulator on one seed. One real run cannot be within 5 points of that except by luck, and `off_simulator` will
miss until the trusted queue is no longer what the night waits for. With `--trusted-slots 2`, the real runs had 1.081 and 1.070, and the simulator 1.072 and 1.071.

**Links** are HTB classes on the loopback of a private network, by sender and, through an IFB device, by receiver. The kernel had no netem, so they have no delay.
In the simulator a shared link divides its speed evenly. Taking transfers in turn would have halved the mean wait for the shared input, when 10,000 machines ask at once.

## Wrong guesses

- **That the nodes' links could shrink with the fleet.** At 1.5 Mbit/s no job had started after 36 s: the log, the handshakes and each node's copy of the program do not shrink. They are now 100 Mbit/s, and only the full-size simulation has their true share.
- **That the clock could stretch to fit the machine.** With all 32 hardware threads busy, the ocean ran at half its speed alone, and `coast.c` waited for memory. Three of five runs outlasted their limits. `accept` now fits the steps to the machine first, and `coast.c` computes more for each cell.
- **That the kernel's sums hold all of a worker's time.** They gave 0.49 of the bare time for a fleet that had run every job twice. The time of some jails that have ended never reaches the worker's count. `usage.py` now also reads it while they live, which gives 1.03. Earlier figures of `coordinator_cpu` for jailed programs may be too low.

## What is not modelled

- Interchangeable owners, ranks and the limits of memory are not in the simulator. `accept` passes `--interchangeable`, which twinstep does not have yet.
- The full-size jobs are the toy's step function, billed as an executable. So they can drift, and their steps declare their length to within a fifth, which no executable can do yet.
- The jail costs a fixed 3%. That fits the lab's miniature (`fleet_work` 1.025 and 1.034, with lost runs), and has not been checked on the large one.
- A miniature's machine that leaves is killed, so its connections close. In the full nights it goes silent.
