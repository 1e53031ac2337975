# Our own failure must not count against a worker

## The problem

A review stopped the S3 server for 13 minutes. Workers delivered their outputs, the nodes could not store them, and each answer was
dropped with a line at debug level. To the leader, that was a fleet that had stopped answering. Honest workers reached the highest
suspicion, the coordinators replayed 469 of 600 jobs, and the next batch crawled. No log line, reason or alert said why.

The same would follow from full disks on most nodes, from an input that a node cannot serve, and from a referee that cannot start its
child process.

## Options

| option | why, or why not |
| --- | --- |
| Let the worker say "I am waiting for you" | That claim is free, and a staller would make it for ever. |
| Remove the bound on "the node is examining this answer" | A worker can keep a node examining, by sending answers whose states it never uploaded. |
| Probe the bucket on a timer, and stop every timeout while the probe fails | A probe that lists can pass while writes fail. It also covers neither one lost input nor one broken program. |
| **Watch the real operations, and excuse the attempts that depend on one that fails** | It sees exactly what the work sees, and costs nothing while all is well. Chosen. |

These were weighed by the attacks that each allows, and only the last was built.

## The rule

A node watches three kinds of operation: storing a new blob, fetching a blob that the ledger names, and starting a program. One that
fails, or hangs for 5 s more than its size explains, starts an outage, which ends 15 s after the last failure. The node then works out
from the ledger which attempts depend on it, and lists them in the heartbeat. The leader does not time out a listed attempt, however
long that lasts.

A worker must not be able to cause one. So these are not outages: a request that its sender cancelled, a state that was never
uploaded, and a referee's process that dies on an answer but can start the program on the job's own input.

An outage may be one node's alone, such as a wrong bucket key. A node therefore sends away a worker that it has held up for a minute. If
the next node has the same outage, the worker has lost nothing.

## What it does not cover

- A referee that can start a program but runs out of memory while it judges looks the same as one that was sent a hostile state. It
  logs a warning, and the answer times out. That [brings no suspicion](bugs/known-51-referee-out-of-memory.md).
- While a node cannot store, every question to its workers is excused, so a mute cheat is too.
- An input that is lost for good holds its jobs until the lab cancels the batch. `status` names the blob.
