# Snapshots

## The problem

hashicorp/raft's snapshots copy the whole state every few thousand entries, and read it all back at a restart. With 150
million jobs of history that is the node's main occupation. We did not build that variant: its cost is plain from its shape.

## The state is the snapshot

The machine's writes and the applied position go into Pebble in one batch, with no write-ahead log: the Raft log is one
already. After each window of 64 MB or 32,768 entries the node flushes Pebble, and only then cuts the log, keeping one
window more. A restart replays at most what was not flushed. None of this depends on the size of the history.

A follower that needs entries that were cut gets an image of the leader's state as it is at that moment, streamed from a
Pebble snapshot. It writes the image into tables and ingests them in one step. Each table also deletes its share of the key
space, so the old state vanishes atomically, while a scan that is under way keeps its view. A backup is the same stream,
with its checksum, and does not depend on Pebble's file formats.

While a follower is receiving or catching up, the leader keeps up to 16 windows for it. Otherwise a transfer that outlasts
one window (2 s at the peak load) would be followed by another, for ever.

## Raft is restarted around an install

Three ways to install were considered, by reading the library; only the last was built (838f32a).

1. Through its snapshot sink. It needs the size in advance, which means a second pass or a spool file on the leader.
2. Stage the image aside, and hand the library an empty snapshot. It then goes on remembering the end of an overruled tail,
   rejects the next append and asks for another snapshot (its issue 697). Bounding the entries in flight does not close
   that here, because a log bounded by bytes can be as short as 16 entries.
3. Stop Raft, install, fit the log to the state, and start Raft again. The library never takes or installs a snapshot, and
   the code after an install is the code after a restart, crashes in between included.

The log always keeps the entry at which the state stands, as a placeholder if need be. Without it, a follower cannot check
a new leader's first append against its snapshot.

## Figures

Three processes on a busy shared machine, single runs, with a machine that stores each entry under its own key. The harness
is `internal/replica/store/compare/nodes` at 9175d8b.

| state | `kill -9` of all three, until each has confirmed a write | a wiped follower serves again |
| --- | --- | --- |
| 1.7 million entries, 341 MB | 0.68 s | 2.7 s |
| 450 entries of 1 MB | 0.41 s | 1.9 s |

An earlier restart took 2.9 s with a ninth as many entries. The log's cache was 8 MB, and Pebble charges its 16 MB memtables
to the cache, so replay ran with none. We raised it to 64 MB, but did not time that change alone.

Not measured: states of many gigabytes. An interrupted transfer starts again from the beginning, and the receiver needs room
for two copies of the state until compaction frees the old one.
