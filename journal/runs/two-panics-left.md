# Two panics of a node that were not mended

Neither lost data. No fix was tested in time for a726e658.

## A start on a full disk

`pebble.Open` flushes the last write-ahead log, and the end of that flush can start a compaction. If `Open` then fails, it closes the file cache, and the compaction divides by zero in it.
That is from the panic's stack and from Pebble's source (2.1.7).

We tried opening the log twice: first with `DisableAutomaticCompactions`, only to flush it. The second opening should then have no flush to start a compaction. The replica's tests passed with that.
But our test did not show the panic without the fix, so we did not keep the fix. It started a disk in memory 20 times, and failed with `ENOSPC` either every write to a `.log` file, or only the creation of one.
We did not find out whether those starts had a compaction due. The other way is a `CompactionScheduler` that grants nothing until `Open` returns, which we did not build.

## A node that stops on meeting another history

An independent check saw `panic: the node is shutting down` in `old_majority_running`, where the node should exit 2.
A shared call to another node outlives `Replica.Close`. If its answer is of another history, `link.call` gives that to `Watch.Meet`, which reads the closed ledger.
The fix that we drafted calls the watch only while the node runs, under a lock that `Close` waits for. This one was mended after all, in f4b2eb2d and 2b59680d.

## Also not done

The [holds of the lock](../short-holds.md), the [return of a herd](../herd.md) and the [leader's time for a job](../leaders-time.md) were not worked on or measured again.
One run of `measure/accept calm --scale 0.02`, on four cores of a machine with a load of about 100, gave `coordinator_cpu=0.06`. We have no profile of it.
