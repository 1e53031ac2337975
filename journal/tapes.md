# Where a worker keeps its tapes

## The problem

A run of the night takes about 0.2 s and writes a tape of some 5 MB, which is read once or twice and freed about a second
later. Every 2 ms spent on a tape is 1% of the night. Runs can also take 1 ms, at thousands a second on one host. A worker
must stay under 100 MB, and a killed worker should still be able to answer for what it committed to.

## Options

CPU time for one tape, written in 64 KiB pieces, with four tapes alive at a time. Linux, ext4, 32 cores, otherwise nearly
idle; one run each, and for 24 processes the median process. The benchmark is `BenchmarkOptions` in
`internal/worker/shelf` at 7248b69.

| option | 5 MiB, alone | 5 MiB, 24 processes | 24 KiB, alone | 24 KiB, 24 processes |
| --- | --- | --- | --- | --- |
| a new file, deleted when freed | 2.58 ms | 4.36 ms | 67 µs | 2,049 µs |
| **a freed file, written over** | 0.63 ms | 1.02 ms | 11 µs | 9 µs |
| new memory | 2.38 ms | 2.04 ms | 23 µs | 13 µs |
| pooled memory | 0.48 ms | 1.36 ms | 0.6 µs | 0.6 µs |

The guess beforehand was that pooled memory would win clearly, and would need write-behind to disk for old or large
traces. It does not win. A new file is dear because of its pages and its inode; once both exist, a write is one copy into
memory that the kernel holds. With many processes the two are level within the noise.

The surprise was the last column: creating and deleting small files from 24 processes cost 2 ms each, twice a short run.
We did not find out why.

## The choice

Files that are written over. They cost 0.5% of a run where new files cost 2%. Unlike memory, they survive `kill -9` from
the moment of the commitment, do not count toward the worker's size, and serve 256 MB states with the same code. So
write-behind was never built: the pooled row is its lower bound, and leaves it 10 µs to gain.

Freeing a trace makes no system call. A restarted worker therefore finds some traces that were already freed, and its
first orders free them again. A file that no run has wanted for 5 s is deleted.

## Packs

**Replaced.** Every trace has [a file of its own](one-kind-of-pack.md) again (a39035b).

Writing over helps only a worker that has a freed file. In a fleet of 30,000, each gets 16 brief runs at once and then nothing for
a while, so every run made a new file and deleted it later. Now a shelf that has two files and none to spare appends each trace
under 64 KiB to one more, which goes with its last trace (`dd551a4`; [figures](leaders-lock.md)). Keeping such traces in
memory would have been simpler, but a killed worker could not have answered for them. The night's tapes are too large for a pack.

## The price

A file that lives on is written to disk every half minute, where a deleted one never is. That could slow a coordinator's
log on the same disk. We timed 4 KiB appends with fsync beside 32 writers of 5 MiB every 0.2 s, for 70 s (20 s for the
first row), once each. Other work was running, most of it during the last row.

| beside | median | 99% | worst | written to disk |
| --- | --- | --- | --- | --- |
| nothing | 0.6 ms | 2.8 ms | 8 ms | 3 MB/s |
| files written over | 0.9 ms | 3.0 ms | 115 ms | 24 MB/s |
| new files | 0.8 ms | 8.2 ms | 42 ms | 2 MB/s |

A rare stall of 0.1 s costs no slot any work, since workers hold a queue. Each busy slot also writes about 0.75 MB/s, in
proportion to the size of its tapes. On a slow disk that it shares with a coordinator, this deserves another look.

## The whole worker

`go test -bench Overhead ./internal/worker` runs one slot against a node in the same process, with SHA-256 of every state.

| | a run | between two runs | writing the tape | peak memory |
| --- | --- | --- | --- | --- |
| 300 steps, machine a quarter busy | 1.4 ms | 0.11 ms, signing and the file included | | 18 MB |
| 200,000 steps, the same; 20 runs, the first few on new files | 845 ms | 0.8 ms | 4.7 ms for 8 MB | 14 MB |
| 200,000 steps, 8 processes, machine twice oversubscribed | 3.0 s | 0.15% | 0.6% | 16 MB |
