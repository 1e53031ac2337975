# A checker runs pieces side by side, from hints

## The problem

A checker is drawn only after the first root is logged. So on an idle fleet a batch took two whole runs in a row, while most slots stood still.

## The options

| option | |
| --- | --- |
| Start both runs at once. | That is `--both-at-once`. Colluders then need not gamble. |
| Split the check over machines. | Not built. Each would vouch for only a part, so a liar would need an accomplice only for the part with its lie. |
| Send snapshots, as for a finish. | Not built. A snapshot has the leaves so far. A lazy checker could run only the last quarter, and a forged leaf would convict an honest one. |
| Have the first rebuild its states after it has committed. | Not built. That takes up to a run, and three uploads of 100 MB take 0.13 of one. |
| Hints for step functions too. | Not built. An independent attack on paper showed that one liar wins: it restores a program with a `SAVE` variable at its hints, and its honest checker does the same. |
| **Bare states of an executable, uploaded during the run, for one machine** (05ab7c61) | Chosen. |

The run does not wait for a piece to end. It takes the piece over at the end of its current stretch. So a first that gives only one early hint cannot keep its checker from signing prefixes.
Pieces borrow slots, and the leader does not count them. A check reports the sum of its pieces' times, or its machine would look four times as quick as it is.

## What each part gained

100 runs of 15 minutes, with 100 MB of memory and 10 MB of output, on 100 simulated machines with 8 slots, 20 Mbit/s up and 100 down. The figures are run times, over 20 seeds.

    go test ./internal/testbed/sim -v -run SmallBatchOnAnIdleFleet -seed 1

| | median | worst |
| --- | --- | --- |
| neither hints nor [early delivery](early-delivery.md) | 2.13 | 2.51 |
| early delivery alone | 2.07 | 2.07 |
| hints and spreading, with no early delivery | 1.64 | 2.38 |
| hints and early delivery, with no spreading | 1.84 | 2.06 |
| all three, with two pieces | 1.57 | 2.06 |
| with eight | 1.44 | 2.06 |
| with four | 1.38 | 2.06 |
| **with four, and hints also while the fleet is arriving** | **1.38** | **1.48** |

Two of the 20 miss the target of 1.4, with 1.41 and 1.48. A sampled stretch can be a third of a run from its checkpoint, and its delivery then outlasts the check.
The floor with four pieces is 1.29, since the jail adds 3%. The download of the hints adds 0.03 for each check on a machine. The rest is stretches that do not divide the run evenly, and writing and loading states.

The simulator charged every sampled delivery half a run to rebuild its state, which is why an earlier model had 2.65 for the first row. For jobs that run to their exit it now charges the way from the last checkpoint. That change is no gain.

## On real processes

**The target has not been shown there.** Each of these is one run of `measure/accept`, on 8 cores that other work shared, and before the ranking was mended (see below). Every output was right.

| | run times | |
| --- | --- | --- |
| `idle_cores`: two jobs of 11 s | 1.57 | Both checks joined their pieces. |
| `idle_fleet`, cut to 16 jobs and machines, with slots slowed 20 times | 3.01 | 11 checks had ended by 2.0. The others shared two machines. |
| an earlier `idle_fleet`: 100 jobs of 0.4 s, slowed 160 times | 4.70 | The slowing multiplied each start-up too, runs were late, and no piece was joined. The workload now has longer runs, and declares them. |

## Wrong guesses

- We expected hints to be enough. But the first machines to pass admission took eight jobs each, and their uplinks had time for one hint a job. Three checks on one machine took twice as long as two. Hence the spreading.
- On real processes, one machine still won four of 16 checks, because it had measured a little quicker. A difference in speed counts only a quarter in a check, so the ranking now weighs idle slots four times as much.
  In a simulation of such a fleet, that took the worst of five batches from 2.26 run times to 1.26.
- We first gave hints only if all open jobs had two slots each. Now any batch's last jobs get them. On 128 simulated slots of unlike speed, 100 jobs then had a mean ratio of 1.82, against 1.92. For 500 jobs, eight seeds showed no gain: 1.17 both ways.

## What it costs

Three states go up and come down for each such job, and are stored on a majority of the nodes for one run's time. A checker can tell that it is the checker.
