# A large fleet is given a pace

## The problem

`twinstep drill herd` has 30,000 real workers of 1,000 owners, and three nodes with two cores each. All runs end at the same moments. With the code of 4f5eb723:

- Started together, the workers never got in. After 100 s there had been seven elections, and 24 workers had a stream.
- Started over 90 s, they did. The batch then ended 111,020 streams, in 257 s and at least 18 elections. The nodes had dismissed 87,000 of those, and the workers had given up on the rest.

Each defence against a dead node was more load for a busy one. A late acknowledgement was answered with a repeat after 0.1 s, and with a handshake after 2 s.
A node that missed its leader for 2 s dismissed everybody. A dial gave up after 1 s, so nodes computed handshakes for callers that had gone.

## The roofline

A report and its reply cost a node about 0.15 ms. A young run reported every second, so 15,000 workers, a node's share after a failover, needed more than its two cores before anything went wrong.
At one report in 4 s they need 0.6 of a core. A new stream costs about 1 ms, so 10,000 orphans need 10 core-seconds. The two nodes that are left have under 3 cores to spare, which the peak's results need too.
So no design gets them back in much under 4 s.

## What we built

| change | what it gained |
| --- | --- |
| A pace for reports, repeats, patience and redials; a sign of life that needs no lock; gradual dismissal; 600 handshakes a second for each core (e52e0c30) | We did not measure these apart. Together with HTTP/1.1, 26,500 workers were in after 80 s, but one node never caught up. |
| Handshakes give way when goroutines queue for the cores (the same commit) | All 30,000 were in after 47 s, with no election. |
| Resumed TLS sessions (the same commit) | 1.15 ms for both ends of a handshake, against 1.47. |
| The stream over HTTP/1.1 (90428a18) | For 6,000 idle workers, 4.7 to 5.2 s of processor time in 20 s, against 5.7 to 6.3. Memory was 620 to 707 MB, against 828 to 851. |
| A reserve of file descriptors (97f9f8d9) | Without it, a node that had 20,000 crashed when its ledger could not open a table. |
| Evening out the nodes only after a minute (9796dece) | 4,059 fewer streams ended after a failover. |

Those runs shared their cores with other work. Counts and processor times are reliable, and wall times are not.

## The result

These are of cf49b246, on a quiet machine, three runs of each. Each node had two cores, and the workers ten. In the first round 30,000 runs ended together, and in the second about 27,000.

    twinstep drill herd --workers 30000 --owners 1000 --node-cores 2 --run-time 16s --workers-dir /dev/shm --kill-leader

| | target | as built | with the stream on HTTP/2 |
| --- | --- | --- | --- |
| streams dropped, with no kill | none | 0, 0, 0 | not run |
| with the kill, streams to living nodes dropped | none | 0, 0, **505** | 2, 0 |
| the new leader's first result, by the ledger | 3 s | 0.7, 2.7, 0.9 s | not read, 4.1 s |
| two readings by the lab show more results | | 5.0, 10.1, 5.8 s | 11.0, 17.3 s |
| 99% of the workers that lost a stream are back | 10 s | 9.6, **10.2**, **14.6** s | 18.7, 22.5 s |
| the longest hold of the ledger's lock, with no kill | 50 ms | **302, 206, 271 ms** | |

So the failover misses its target in two runs of three. We do not know why those 505 workers heard nothing for 6 s or more. The holds are wall time, and include waits for a core.
A third run on HTTP/2 was cut off with no output. Those runs had the 100,000 workers below beside them, on other cores.
No attempt timed out in the five runs that got to counting them. Only one had the time to check all 30,000 outputs, and they were right.

**100,000 idle workers** did not fit. The machine allows a process 20,000 open files, so a node takes 17,000 workers, and three take 51,000. About 48,400 were connected when we stopped after 82 s, and
one node had begun to turn workers away. 1,703 streams had ended on the way. When nodes and workers shared ten busy cores, the nodes got a fifth of a core each, and kept no leader.

## Options that we did not build

- **A queue for handshakes with no bound.** An attack on paper showed that it feeds itself, once the wait passes the dial's timeout.
- **Stopping the leader's clock for a busy node's workers.** A liar could earn that by flooding. Instead a node that waits for its ledger relays nothing, and the leader excuses its workers as it does those of a dead node.
- **A true acknowledgement without the lock.** The worker would stop repeating a root that nobody has taken. "Busy" acknowledges nothing.

## Wrong guesses

- We expected HTTP/1.1 to cut a message's cost to a third. For an idle fleet it saved a fifth, though it halved the time to come back at the peak.
- We expected most from resumption. A resumed session still makes a key exchange, which is most of the cost. And at first few were resumed, since `crypto/tls` drops the ticket of a handshake that was turned away.
- We thought that a fixed rate of handshakes would do. It is wrong on any machine that is slower than assumed.
- We blamed the scheduler when only 8,192 workers got work. The referee had timed the drill's sleeping runs awake, and took them for brief ones. Hence the hidden `--rehearsed-run`. The storm above was measured before that, so fewer of its runs ended together.

## What is left

A node cannot tell a lost majority from being cut off. Once, with one node dead, a stall of over 5 s on the second had the third dismiss 15,000 workers, which had nowhere to go.
Connections for blobs resume their sessions, but are not paced. The drill's outputs are small, so it does not try them.
