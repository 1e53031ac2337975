# Brief jobs go out in groups, so that 30,000 workers keep up

## The problem

Three coordinators should accept 5,000 jobs/s from 3,000 workers and 80% of their own rate from 30,000, in under 4 GB each, and
history should change nothing. `twinstep drill load` first gave 6,556 and 3,081 jobs/s. The larger fleet was slower by half, and a
job took 5.2 s from grant to acceptance.

All figures are from VMs of 32 threads that also carried the workers. The same code gave 7,726 to 9,590 jobs/s on different VMs,
so single runs from different rows show only large effects. The final ones are among [the earlier figures](runs/earlier-figures.md#from-30-to-30000-workers).

## The rate

A job of a millisecond costs less than the messages about it. With one job for each of 30,000 workers, no message carries two
things, and the fleet holds far more work than the log can take in.

| option | 3,000 workers | 30,000 workers | |
| --- | --- | --- | --- |
| one grant for each machine in turn | 6,556 jobs/s, p50 565 ms, 585 µs a job on each node | 3,081, p50 5.2 s, 2.4 GB | |
| brief jobs in helpings of up to 16, and at most 8,192 under way (`fe7484f`) | 9,055, p50 455 ms, 400 µs | 6,702, p50 971 ms, 3.7 GB | kept |
| and a shuffle that stops when the work does (`fe7484f`), and nodes that shed surplus workers (`923d058`) | 7,726, p50 505 ms | 6,718, p50 933 ms, 2.6 GB | kept |
| and plans of 4,096 commands, not 2,048 | 9,940, p50 581 ms | lost to a busy host | |
| and 16,384 under way | 8,835, p50 1,550 ms | 8,063, p50 2.2 s, 2.9 GB | |
| plans of 4,096, and under way half the fleet's slots, from 8,192 to 16,384 (`3fd953e`) | 10,229 and 9,903, p50 550 ms | 8,095, p50 2.0 s, 2.9 GB | the plans kept, the bound not |

Helpings were the gain. They apply only to runs under 100 ms, so the night never sees them. The lazy shuffle cut planning from 0.37
to 0.20 of a core, under the ledger's lock, and we expected the rate to follow. It did not move. Shedding was for memory: the rush
of connections had left most workers on the leader.

No one cost stood out then. The leader's 4.5 cores at 30,000 workers go on garbage collection (17%, half of it scanning the
stacks and other roots), three signatures a job (14%), the referee's stretch checks (11%), applying the log (10%), compaction (6%)
and planning (5%). Almost a third of the machine is idle, so we took the limit to be the loop: a plan waits until the last is
applied, and a job goes round the log several times. That was a wrong guess, as [the next entry](leaders-lock.md) shows.

Before the last row (`2aac9ce`), three runs gave medians of 8,972 and 6,682 jobs/s: 74%, short of the target. The last row just
reached 80% in its one run at 30,000, but that did not repeat. Timed alternately on an idle VM, `3fd953e` gave 9,652, 9,501 and
9,523 jobs/s at 3,000 workers, and 7,385, 7,280 and 6,609 at 30,000. The medians make 76%, so the target was still missed. They are
6% and 9% above the older ones, which is less than VMs differ by, and the two commits were not timed on the same VM. The cost is
clear: p50 at 30,000 workers went from 0.95 to 2.1 s.

## What went wrong, and what is left

One VM's host was busy: our threads waited for it for a quarter of the time. It gave 3,439 to 7,742 jobs/s at 3,000 workers and
4,688 at 30,000, and two runs met our time limit. We kept only its figures for memory, the second row of [the table of memory](history.md).

30,000 workers that enrol at the same instant take 25 s to connect, where 10,000 take 4 s. A dial is given up after 1 s, so that a
paused node costs little. In such a rush nearly every worker gives some up, and the node pays for those handshakes all the same.
With 16 s for each dial they took 14 and 16 s. Doubling the wait after every timeout, instead of after every round of nodes, gained
nothing (21 to 27 s). We kept the short wait, since a paused node is commoner than such a rush. On 14 overloaded cores the rush
took 124 s.

The leader's lock is still the limit at every size: applying takes 62% of it and planning 26%. At 3,000 workers the sweep alone
takes 10%, which is the next thing to cut.

## Measured again at `790f358`

The curve and the history were run again after [the changes to the tempo](wake-ups.md) ([figures](runs/earlier-figures.md#from-30-to-30000-workers)).
The host's speed changed by half in the middle, which made the first history useless as a comparison. So it was run a second time, with a new
cluster straight after it as a control. Both runs are given. 30,000 workers kept 78% and 79% of the rate in two of four pairs, so that target has no slack.
