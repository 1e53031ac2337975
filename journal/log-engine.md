# The log engine

All figures below were taken on a shared 32-core VM while other builds ran. They are single runs unless they say otherwise.
The harness is `internal/replica/store/compare` at commit 9175d8b: `go run .` times the stores, and `go run ./nodes` drives
three real processes with TLS and fsync.

## Which Raft

Measured before the project began: three processes, real fsync, 1,024 proposers, medians of 3; failover from `kill -9`,
median of 10.

| engine | 200 B commands/s, grouped | failover, default / 200 ms timeouts | follower with an old or empty disk |
| --- | --- | --- | --- |
| **hashicorp/raft 1.7.3** | 184,000 | 1.9 s / 0.43 s | catches up |
| embedded etcd 3.7.4 | 105,000 | 1.4 s / 0.25 s | panics |
| NATS JetStream 2.15.3 | 237,000 | 5.1 s / not tuned | catches up |
| go.etcd.io/raft 3.7.0 | 306,000 | 1.5 s / 0.33 s | panics |

All are fast enough, so the last column and the failover decided. Each of them lost a confirmed write to an old disk: see
[the vote gate](vote-gate.md).

## Which store for the log

One process appends with fsync, reads each entry back, and cuts the log every 64 MB. Medians of 3, commit 2a01a0b.

| load | raft-boltdb 2.3.1 | raft-wal 0.4.2 | **Pebble 2.1.7** |
| --- | --- | --- | --- |
| 10 KB, one per fsync | 1,358/s, 575 µs CPU | 2,356/s, 267 µs | 2,166/s, 359 µs |
| 200 B, 128 per fsync | 45,000/s, 29 µs | 98,000/s, 11 µs | 157,000/s, 7 µs |
| 1 MB, one per fsync | 86/s, 19.0 ms | 357/s, 3.8 ms | 245/s, 11.0 ms |

BoltDB loses everywhere. raft-wal is three times cheaper for large entries, because Pebble writes each twice; at the peak of
30 MB/s that is worth 0.2 core a node, and at the usual load 0.01. We kept Pebble: we depend on it anyway, raft-wal calls
itself experimental and brings BoltDB along, and Pebble's file system interface lets the tests cut the power, fail an fsync
and fill the disk under the real code.

## Failover: listen for the hang-up, and keep the timeouts long

Short timeouts give a quick failover, and also elections whenever the cores are saturated or an fsync is slow. We wanted
neither, so there are two paths. The kernel closes a dead process's sockets at once. Followers that see this ask each other,
and if a majority has lost its leader, the one with the best log stands without waiting. A leader that is merely silent
(paused, cut off, without power) was replaced by Raft's own timeout, 1 to 3 s; it now takes [a little over one](slow-disks.md).

| from the fault to a confirmed write | median of 10 | worst |
| --- | --- | --- |
| `kill -9` | 25 ms | 34 ms |
| `kill -9`, on 4 cores shared with 16 busy loops | 108 ms | 225 ms |
| `SIGSTOP` | 1.8 s | 2.0 s |

A minute of load on those 4 cores saw no election, though single writes took up to 0.9 s. With every fsync delayed by 400 ms
(in one process, two runs each) there was none either; a crash then cost 2.8 s and a partition 5.6 and 6.4 s.

**A wrong guess.** Turning off the library's heartbeat fast path (its issue 695) puts heartbeats in line behind the
follower's fsync. We thought a one-second lease left room for that. Then a 4 MB entry under the race detector deposed the
leader again and again, because each successor's first append was as slow. Now the transport itself answers a heartbeat that
changes nothing (same leader, same term), and touches none of Raft's state to do so (9175d8b). The opposite case came to light
with it: heartbeats need no disk, so a leader whose disk hangs would lead for ever. It now [stands aside](slow-disks.md).

## What else the transport does for the library

- **Backoff.** After failed appends the library waits up to 10 s, even once the follower is back. The transport retries by
  itself and hides the failures. A node that was down for 15 s under load served again 0.28 s after its start.
- **Commits.** The library tells followers of a commit only with the next append. The transport sends an empty one at once.
  Followers apply 0.6 ms after the leader (medians of 3.4 and 2.8 ms after the entry was logged).
- **Reads.** `VerifyLeader` counts answers to heartbeats sent before the call. `Sync` asks a majority for their terms afresh,
  and callers share rounds: 205,000 calls/s from 192 callers on three nodes.
- The library lets a follower commit to the end of its own log, not just of the request. The receiver clamps that.

## CPU: the target was missed

The aim was well under 0.15 core for three nodes at 100 proposals/s of 10 KB. They take 0.03 idle, and 0.26 to 0.53 under
that load: the less on saturated cores, where no wake-up finds a core asleep. We expected the encoding to matter. It does
not: system calls and futexes are 46% of the profile, and a round costs about the same whatever it carries. So the lever is
fewer rounds, which is `Config.CommitGap`. Side by side, at a load average near 80:

| gap | three nodes together | median write at the leader |
| --- | --- | --- |
| none | 0.32 core | 18 ms (3 ms on a quiet machine) |
| 20 ms | 0.27 | 32 ms |
| 50 ms | 0.21 | 51 ms |
| 100 ms | 0.16 | 92 ms |

Latency that idles a worker costs more than this saves, so the right gap is for the whole night to decide, not this table.
At the top end the cluster took 30 MB/s in 1 MB proposals at 0.9 core a node, and 37,000 proposals/s of 200 B.
