# Two panics of a node, which a726e658 still had

Neither lost data. Both are mended.

## A start on a full disk

`pebble.Open` flushes the last write-ahead log, and the end of that flush can start a compaction. If `Open` then fails, it closes the file cache, and the compaction divides by zero in it (Pebble 2.1.7).

Our first test did not show that, because no compaction was ever due: its tables held only log entries, whose keys do not overlap.
`TestAStartOnAFullDiskSaysSoAndLosesNothing` also raises the term in each life, and fills a disk in memory at each write of a start in turn.

| option | runs of the test that panicked |
| --- | --- |
| no fix | 4 of 4 |
| Open the log twice, first with no compactions, only to flush it (23dbc893). | 4 of 4. We had guessed that the second opening would start none. |
| A `CompactionScheduler` that grants nothing until `Open` returns. | Not built. Compactions that only delete do not ask it, and nor does the gathering of statistics. |
| **A write that fails during `Open` fails the disk, and never returns.** So Pebble frees nothing. A running node halts in the same way. | 0 of 10 |

## A node that stops on meeting another history

An independent check saw `panic: the node is shutting down` in `old_majority_running`, where the node should exit 2.
A shared call to another node outlives `Replica.Close`. If its answer was of another history, `link.call` gave that to `Watch.Meet`, which read the closed ledger.
Since f4b2eb2d and 2b59680d, the watch is called only under a lock that `Close` waits for, and never afterwards.
`TestACallToARivalThatOutlivesCloseFailsWithoutAPanic` shows that panic if the guard is taken out.

## Not done for a726e658

The [holds of the lock](../short-holds.md), the [return of a herd](../herd.md) and the [leader's time for a job](../leaders-time.md) were not worked on or measured again.
One run of `measure/accept calm --scale 0.02`, on four cores of a machine with a load of about 100, gave `coordinator_cpu=0.06`. We have no profile of it.
