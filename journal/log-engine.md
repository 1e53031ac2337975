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
