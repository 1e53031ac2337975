# How workers and nodes talk

## The problem

Workers sit behind NAT and can only dial out. A node must reach one quickly, to put a question or to call off a run. Up to
20% of messages are lost each way, nodes die or freeze, and a worker may come back with an old disk. There may be 30,000
workers, nearly all quiet, or a few dozen that finish a run every millisecond.

## Options

Only the last was built. **The choice was reasoned, not measured**; the figures further down are of the winner alone.

| option | for | against |
| --- | --- | --- |
| Polling with unary calls | Simplest; passes any proxy. | A question waits for the next poll. To keep that under 0.25 s, 30,000 workers make 120,000 calls a second. |
| A long poll, and unary calls for news | Prompt, and cheap when idle. | A lost reply looks like a quiet node until the poll times out. Each kind of call needs its own retries, and they overtake each other. |
| One stream of changes | The smallest messages. | It needs ordering, replay, and a full exchange of state after each move, restart or old disk: a second protocol, used only when things go wrong. |
| **One stream on which each side says how things stand** | That full exchange is the only protocol. A lost, late or repeated message needs no code, and a node keeps nothing that another would miss. | Each message lists the attempts that a worker holds, a few bytes each. |

## What follows from it

- **A horizon.** "Not listed" means "over", which a lagging node would say of attempts that it has not heard of. So orders
  speak only of ids below their horizon.
- **A doubt.** A lagging node can also list what is over. The first rule was to refuse any unknown attempt below the highest
  horizon seen. That would idle a fleet after a restore from backup, which gives the same ids out again. Now such an attempt
  waits 3 s, and if it is still listed, the old horizon is dropped.
- **News rides in every report until one is acknowledged.** Orders name only the latest report heard, which says nothing of
  the one before. Once acknowledged, news is repeated every 2 s until the log has it.
- **Timeouts follow the round trip,** as TCP's do, from 100 ms up. They grow by an eighth of the silence and do not double:
  doubling would fit five tries into 2 s, and at 20% loss each way all five go unacknowledged once in 165 times.
- **A silent node is left after 2 s.** At first a worker also had to have sent four reports, so that one waking from a pause
  would not blame its node. A test paused it after the third. Now the time by which a worker oversleeps is simply not counted.
- **Redials wait a fifth of the outage so far,** up to 2 s. Doubling can make a 1 s election cost 2 s.
- **Blobs have their own connection,** so that a report never queues behind a large state.

## Measured

In simulated time, with 20% loss each way and a 50 ms round trip, 20,000 answers took this long from ready to arrived. No
node was given up on. (`go test -v -run HeavyLoss ./internal/worker/agenda`)

| median | 99% | worst |
| --- | --- | --- |
| 25 ms | 275 ms | 863 ms |

An idle worker, as one of 2,000 in a process, each with its own key, directory and TLS connection to a stand-in node:

| goroutines | descriptors | resident memory | CPU |
| --- | --- | --- | --- |
| 3 | 2 | 145 KB | 0.013% of a core |

The largest items in its heap are the buffers of HTTP/2 and TLS. One is sized by the largest frame that the node accepts:
limiting that to 16 KiB took the live heap from 103 KB to 83 KB a worker.
