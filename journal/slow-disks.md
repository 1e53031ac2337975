# Slow disks, and the silent leader

## The problem

An [independent check](runs/independent-check.md) found three ways in which one bad node held up a healthy majority. With a
follower's disk at 20 operations a second, 16 of 122 submits took 3 to 11 s. With the leader's, nothing was accepted for 9.6 s.
And a leader that was cut off cost 2.9 s, against a limit of 3.

We reproduced them on three local nodes, with four workers on a long batch and two clients that submit small ones. `strace`
added 450 ms to every fsync of a node for 15 s, and `SIGSTOP` stood for a cut. The machine was very busy throughout (a load
average of 130 to 200 on 32 cores), and each row is one run unless it says otherwise. "Before" is 4de6cc6.

| fault | | before | after |
| --- | --- | --- | --- |
| a follower's disk is slow | submits over 0.5 s; the worst | 11 of 31; 2.4 s | 0 of 81; 0.4 s |
| the leader's disk is slow | median submit | 1.07 s | 0.06 s |
| | longest time with nothing accepted | 2.8 s | 1.2 s |
| | elections | 0 | 1 |
| all disks are slow (side by side, 25 s) | jobs a second; elections | 14; 0 | 14; 0 |
| the leader is stopped, six times | longest time with nothing accepted: median; worst | 2.3 s; 2.4 s | 1.4 s; 2.1 s |

## A write waited for whichever node the client had picked

The log was never slow: the client was. A node catches up before it reads a request, and gives up on that after 3 s. Reads
moved on after 300 ms, but a write counted as under way from the TLS handshake, so that it would not be made twice.

Hedging writes like reads was not built. It would send a batch of 128 MiB three times, and a late copy of "suspend" could undo
the "lift" after it. Instead a write is offered with `Expect: 100-continue`. A node asks for the body only when it has caught
up, so the offer is hedged like a read, and the body goes to the first node that asks. It costs one round trip, and no change
to the nodes. A node that is cut off is passed over in the same way.

## A node with a slow disk stands aside

That leaves the slow leader, and the workers of a slow follower. One rule serves both (`internal/replica/slow.go`). A node
whose log writes take over 100 ms asks the others how long theirs take. If enough of them to be a majority by themselves are four
times faster, for about a second, it stands aside: it does not lead, and sends clients elsewhere, and its workers too if that
lasts 2 s more, since moving thousands is dear. It still votes and
takes the log. It comes back when its disk has been well for up to two seconds, or at once when that majority is gone. If all
disks are slow, nobody is outpaced, and nothing flaps.

- **No leadership transfer.** The library's can deadlock. The leader falls silent and hangs up, and the others elect a new one
  as they do after a crash. So this rule only says when there is an election. The gate and Raft still say who may win.
- **Figures go stale.** The leader writes first, so while its disk hangs the others write nothing, and would look fast even if
  they hung too. A node that is asked, and has been idle, times an empty write.
- **A wrong first try** had every idle disk do that. With all disks slow the rate seemed to halve, on runs too noisy to prove
  it, and real writes could queue behind the empty ones. Now a disk that is known to be slow is spared, unless it is outpaced.
- This replaced the rule that a leader falls silent after 10 s in one write. With 5 s added to each of the leader's fsyncs,
  nothing was accepted for 1.4 s.

The price: a client that can reach only the slow node is refused, where it used to be served slowly. A slow disk that holds
only blobs goes unnoticed.

## Where the silent leader's seconds went

| | before | now |
| --- | --- | --- |
| Raft looks for its leader only every 1 to 2 s, and a follower refuses to vote until it has looked. So an election waited for the later of two timers. | 1 to 3 s | 1 to 1.4 s |
| Each node's call to the old leader, with its workers' signs of life, ran on to its timeout. Until then the new leader saw nobody to give work to. | until 2 s | ends with the reign |
| The old leader's own workers wait for it, and then move. Jobs that they hold wait too. | 2 s | the same |

A follower now counts its leader as lost after one second of silence, by its own clock. The timeout itself was not shortened,
which is what would cause needless elections: a leader that a majority has not answered for a second steps down anyway, and it
is asked once more, for 200 ms, before anyone stands. In the runs above there was no election but the one for each fault.

With six copies of the tests under the race detector on four cores, the first version could leave a hung leader in place. One late
answer from a peer wiped out all evidence against its disk, and hanging up again and again added handshakes to the load. Now a late
answer counts as one good look, the leader hangs up once, and the 200 ms grow for as long as there is no leader.

The workers' 2 s stay. Shorter, and [20% loss](transport.md) would have them leave healthy nodes. They are the likely cause of
the worst case above, with so few workers.

## What a review found

"A faster majority" meant nodes that the slow one can reach, which need not reach each other. With the link between the two fast nodes
cut, a slow leader stood aside with one entry that it had not sent. It then neither stood nor voted for their shorter logs, and a test
waited a full minute for a leader. Now a node that has stood aside and seen no leader for 5 s serves for 30 s, and then tries again.
While both faults last, writes therefore still pause for 6 s or so in every 36; that is reckoned, not measured.
