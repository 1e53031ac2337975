# Failover: listen for the hang-up, and keep the timeouts long

The figures are from a shared 32-core VM while other builds ran, with the harness of [the log engine](log-engine.md).

## Two ways to notice a lost leader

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
