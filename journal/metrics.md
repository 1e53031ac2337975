# Metrics and the event log are read from the ledger

The figures were taken on a busy 32-core machine, at a load average of 60 to 130. Options with no figure were rejected on paper.

## Metrics

| option | |
| --- | --- |
| Counters that `Apply` raises | Work on the hot path. A restart counts its replayed entries twice, and a snapshot skips some. |
| **Add up the ledger's records at each scrape** | Chosen (9a8adfe). The totals are the same on every node, and survive everything. |

The one exception is a histogram of writes to the log, which costs two clock readings for a whole group of commands. With
3,000 workers at 3,600 jobs a second, and a real Prometheus asking **every second**, scrapes took 0.07 s of the leader's 26.9 s
of processor time in a 15 s profile. A scrape has 87 series, whatever the fleet. The price is that it reads every batch's
record, which has not been measured with years of batches.

Scripts start the binary five times a second, so I expected to write the text format by hand rather than link Prometheus's
client. But Pebble links it already. The median processor time of 200 alternated runs of `twinstep version` was 14.67 ms before
metrics, `sweep`, `retry` and `profile`, and 14.70 ms after. `GODEBUG=inittrace=1` put the new libraries at 0.03 ms, and showed a
cost that I had not thought of: 0.28 ms to compile `sweep`'s three regular expressions. They are now compiled on use.

A node that was killed may not know a recent token until it has caught up, so its scrape fails instead of saying "not ready".
One alert covers both.

## The event log

Logging from `Apply` would let a blocked standard error stop the ledger, and a restart would tell old news again. So each node
looks at a snapshot once a second. It misses what happened while it was down, which is why the log is not the record. Logging
only on the leader would lose a second at each failover, just when one wants it. In a storm of 523 fault verdicts, a node wrote
50 lines, and one that counted the other 473.
