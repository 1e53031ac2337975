# What 100,000 workers needed

## The problem

[A large fleet is given a pace](herd.md) got 30,000 workers through a failover. The target was 100,000 with every slot filled, and 99% back within 15 s of the leader's death.
A node here may open 20,000 files, and so takes 17,000 workers. Five nodes hold 68,000 through the loss of one. [The runs](runs/a-hundred-thousand-workers.md) have all the figures.

## The rooflines

| | roofline | measured | for the whole fleet |
| --- | --- | --- | --- |
| a worker's memory on its node | 25 kB | 98 kB, of which 25 are stacks | 1.7 GB on each node |
| a report and its reply | 25 µs | about 160 µs, on hosts that steal | 0.7 of a core on each of seven nodes |
| a handshake, at the node | 0.4 ms | 0.5 ms | 1.2 core-seconds on each node after a failover |
| back after a silent death | 7.3 s: a report in 4 s, and 3.3 s of silence | 9.8 s | |

We had expected the first two rows to be the bottleneck, and planned to take the stream off `net/http`. They are far from their rooflines, but leave nine tenths of a node idle, so we did not.
What failed was each place where all requests stand in one line.

## What we changed

| change | what it gained |
| --- | --- |
| Seven nodes | Room for 102,000 workers with one node dead. Only an array's length and four strings assumed five. |
| A relay carries 512 KiB, and one that fails is put back | At a peak of 400,000 results, nodes had [sent 38,000 workers away](bugs/b4-fleet-1-a-late-relay-sent-every-worker-away.md). At the next two such peaks they sent none. |
| [The judge's lock comes after the ledger's](bugs/b4-fleet-4-every-request-stood-behind-the-judge.md) | A failover under load had 99% back after 86 s, and over 400,000 dismissals. The next had 22.6 s, and none. Its new leader was on a less busy host. |
| Draws go by true time, and a full plan still draws | Checks were granted at 700 to 2,900 a second, and now at 3,000 to 4,500. In a test, ten plans grant 29,475 checks, against 16,384. |
| A plan compares at most 512 prefixes | That had taken 2.5 s of the scheduler's 12 s. It no longer shows. |
| A prefix's last section in closed form | A new leader's first heartbeats took 4.7 s, and take 1.6 s. |
| A node's milestone may be a pace old, and prefixes are no longer copied at each report | 6% and 4% of a node's profile. |
| A full node [counts exactly](bugs/b4-fleet-2-a-full-node-took-more-workers.md) | 17,000 workers, against up to 18,456. |
| A new leader sweeps again after a second | It had waited 5 s with 92,000 hungry workers. Not measured again. |
| A round of seven nodes takes as long as one of three | Not measured by itself. |

All but the first, the third and the last two together took the batch from 805 s to 617 s, on different hosts.

## Options that we did not build

- **A pace by the size of the whole fleet,** for the leader's sake. It would spare a third of the heartbeats of young runs, which are a sixth of the scheduler's time. But each second of pace adds 1.5 s to a silent failover.
- **A bound on the rate of relays.** A heartbeat could then be 4 s late, and budgets assume one.
- **An old answer for `status`, while the scheduler is busy.** It helps only those who keep asking.

## Wrong guesses

- We took the relay's size for the whole cause of the first dismissals, and did not look at what its handler waited for. A dump of the goroutines showed the second cause at once, and a profile never would have.
- We suspected the draws' rules when checks came slowly. On 3,200 workers the same herd kept every slot filled. It was the leader's clock, which runs slow by design when plans do.
- We tried to test that in the simulator with 16,000 slots. It had not ended after 200 s, on a busy machine.

## What stands in the way

- One thread plans and then waits for the log. A plan of 4,096 grants and 4,096 draws takes 0.9 s: a quarter for news, a quarter for the plan, and the rest to apply it. So 400,000 free slots take 90 s or more to fill.
- A new leader with 400,000 runs needs 6 s before its first plan, and 13 s at a peak. `status` waits for that, and takes 1 to 3 s while plans are full.
- A node whose host steals over 40% of its time falls silent for seconds, and its workers leave it, as they should. With room for only 2% more, they have nowhere else to go. Such a node may also be elected.
- A worker whose round trips have been slow waits up to 18 s and a pace for a silent node. That alone misses the target.
- The bound on callers' memory allows a node about 65,000 streams. We could not try more than 17,000.
