# Scale: 30,000 workers, and 2 million jobs of history

## The problem

Three coordinators should accept 5,000 jobs/s from 3,000 workers and 80% of their own rate from 30,000, in under 4 GB each, and
history should change nothing. `twinstep drill load` first gave 6,556 and 3,081 jobs/s. The larger fleet was slower by half, and a
job took 5.2 s from grant to acceptance.

All figures are from VMs of 32 threads that also carried the workers. The same code gave 7,726 to 9,590 jobs/s on different VMs,
so single runs from different rows show only large effects. The final figures are in [performance](../docs/performance.md).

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
applied, and a job goes round the log several times. That was a wrong guess, as the next section shows.

Before the last row (`2aac9ce`), three runs gave medians of 8,972 and 6,682 jobs/s: 74%, short of the target. The last row just
reached 80% in its one run at 30,000, but that did not repeat. Timed alternately on an idle VM, `3fd953e` gave 9,652, 9,501 and
9,523 jobs/s at 3,000 workers, and 7,385, 7,280 and 6,609 at 30,000. The medians make 76%, so the target was still missed. They are
6% and 9% above the older ones, which is less than VMs differ by, and the two commits were not timed on the same VM. The cost is
clear: p50 at 30,000 workers went from 0.95 to 2.1 s.

## The leader's lock

Timers round the lock that guards the ledger showed what no CPU profile could: on the leader it was never free. Of each second,
applying entries held it for 530 ms, and for the other 470 the next entry was waiting for it. Planning explained 270 of those. The
rest went on readers. Each worker's goroutine that stirred during an entry queued on the lock, all were let in together, and the
next entry waited until the last had been given a core, behind the signature checks of the first. That took 140 to 160 ms a second
at 3,000 workers and 200 at 30,000. More jobs under way had only spread this cost over larger entries.

One figure is one run. A letter marks the runs of one VM, and those from A to C carried the timers.

| option | 3,000 workers | 30,000 workers | |
| --- | --- | --- | --- |
| as above | A: 7,925, on a busy host | A: 7,417, p50 2.1 s. D: 7,416, p50 2.2 s | |
| a third as many garbage collections (`GOGC=300`) | | A: 7,041, 4.8 GB | no gain |
| idle workers report every 10 s, not 4, and a smaller pool of halves | | A: 7,244 | no gain |
| waiting workers share a view, in 8 lanes (`b0fc29e`), and a median that does not sort (`f5e4f13`) | B: 10,253 | B: 8,242, p50 2.0 s | kept |
| and the workers' traces on a RAM disk, to see what files cost | | B: 8,205 | |
| and on that disk, 8,192 under way whatever the fleet | | B: 8,807, p50 0.77 s | |
| lanes and 8,192, on the real disk (`ed53f28`) | C: 9,383 | C: 8,282 and 7,769, p50 0.8 s | kept |
| and the leader keeps half as many workers as a follower | C: 10,216 | C: 8,421; with 10 s reports too, 7,627 | within the noise |
| lanes, 8,192, and small traces [share a file](tapes.md#packs) (`dd551a4`) | D: 10,211 and 10,231, p50 0.54 s | D: 7,953, 8,769 and 8,954, p50 0.74 s, 3.3 GB | kept |

The medians of the last row make **86%**, and its worst run 78%. Readers now cost the lock about 110 ms a second. The options that
lost were switches in a throwaway build, and have no commit.

Files were a cost that we first dismissed. Each of 30,000 workers gets about one helping, so it never has a freed file to write
over. The RAM disk gained nothing while the bound hid it. But on VM C the workers' system time rose from 3.4 cores in the first run
to 6.2 in the last, against 1.6 at 3,000 workers, and the rate fell as it rose. With packs, later runs were no slower than the
first. We did not time the last row without them on one VM, so their own share of the gain is not known.

We did not try giving brief jobs only to the workers that had some lately. It would hide the large fleet instead of serving it, and
make partners easier to guess.

## History

The rate held (8,149 jobs/s at first, 8,328 after 2 million) and a restart took 0.65 s. But the leader grew from 616 to 1,496 MB,
while the followers ended near 800. We had suspected Pebble's settings. A heap profile showed only 186 MB, and Pebble's cache
was not in it: a plain `go build` turns cgo on where there is a C compiler, and Pebble then calls `malloc`. glibc keeps an arena for
each thread, and a cache that is refilled from many threads leaves memory in all of them.

| largest node, MB, after | 200,000 jobs | 400,000 | 600,000 | 800,000 | 2 million |
| --- | --- | --- | --- | --- | --- |
| glibc's default | 616 | 959 | 1,124 | 1,189 | 1,439 |
| two arenas (`2aac9ce`, kept) | 629 | 795 | 816 | 849 | not run |

Releases are built without cgo, and leave that file out. Later we ran both builds to the end, at `ed53f28`. They ran side by side on
one VM, so their rates (5,800 to 8,200 jobs/s) say nothing about history.

| largest node, MB, after millions of jobs | 0.2 | 0.4 | 0.6 | 0.8 | 1.0 | 1.2 | 1.4 | 1.6 | 1.8 | 2.0 | 2.2 | restart |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| plain `go build` | 648 | 840 | 880 | 880 | 901 | 920 | 938 | 970 | 928 | 931 | 945 | 0.49 s |
| `CGO_ENABLED=0` | 745 | 979 | 1,091 | 1,111 | 1,028 | 1,012 | 1,084 | 1,061 | 1,104 | 1,106 | 1,099 | 0.79 s |

Both level off: from 600,000 jobs on they wander within about 10%, and end 7% and 1% higher. The early rise fits Pebble's two
caches filling. They are bounded at 192 MB together, and count twice without cgo, where they lie in Go's heap. We left them at
that size, since memtables can claim 128 MB of it. The cgo file stays too: Pebble has no switch for its allocator, and a module
cannot turn cgo off for its users.

## What went wrong, and what is left

One VM's host was busy: our threads waited for it for a quarter of the time. It gave 3,439 to 7,742 jobs/s at 3,000 workers and
4,688 at 30,000, and two runs met our time limit. We kept only its figures for memory, the second row above.

30,000 workers that enrol at the same instant take 25 s to connect, where 10,000 take 4 s. A dial is given up after 1 s, so that a
paused node costs little. In such a rush nearly every worker gives some up, and the node pays for those handshakes all the same.
With 16 s for each dial they took 14 and 16 s. Doubling the wait after every timeout, instead of after every round of nodes, gained
nothing (21 to 27 s). We kept the short wait, since a paused node is commoner than such a rush. On 14 overloaded cores the rush
took 124 s.

The leader's lock is still the limit at every size: applying takes 62% of it and planning 26%. At 3,000 workers the sweep alone
takes 10%, which is the next thing to cut.

## Measured again at `790f358`

The curve and the history were run again after [the changes to the tempo](calm-night.md) ([figures](../docs/performance.md#from-30-to-30000-workers)).
The host's speed changed by half in the middle, which made the first history useless as a comparison. So it was run a second time, with a new
cluster straight after it as a control. Both runs are given. 30,000 workers kept 78% and 79% of the rate in two of four pairs, so that target has no slack.
