# Readers share one view, so that the leader's lock is free

After [the first changes for scale](scale.md), 30,000 workers still had only 76% of the rate of 3,000. The target was 80%.
The figures are from `twinstep drill load`, on VMs of 32 threads that also carried the workers. The same code varied by a fifth between VMs.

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
