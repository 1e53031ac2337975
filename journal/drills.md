# Drills and recovery

The simulator tries many schedules, but not sockets, disks, signals or a starved scheduler. The drills try those, on real
processes, and an operator can run them too. [The first drills](runs/drills.md) has their figures, and what failed in them.

## Design

**One checker, which reads only a record.** A witness writes down what a lab sent and got back, and `promise.Check` holds that
against the bare model and the cheats' confessions. Because it does no I/O, a test can spoil a good record in 25 ways and
require the right promise to break each time.

**Workers share a process; coordinators never do.** `disputes` needs 900 workers. Each has its own key, connection and directory,
but they run as goroutines, so the drill can reach into their links. That has a price, which is [the second failure](runs/drills.md#what-failed).

**Disputes are held by losing answers.** Blocking in the prover would not do: a worker runs 8 replies at once. Hiding questions
would make the time to drain depend on the next heartbeat. A dispute stops when its question is about few enough states, a
number drawn for each job. So the drill did not change when rounds fell from 11 to 3 on the same jobs. In two jobs of three
only one side is held, which leaves half a round in the log.

**A backup is a tar stream with the manifest last.** Its blobs are listed from the very snapshot that it holds: a second snapshot
could miss a blob that was released in between. The client reads the file back before naming it.

**Ids are reused after a restore.** Skipping them ahead would need a guess at how far the lost history went, or ids made from
the clock. Instead nothing depends on their being fresh, since signatures cover the job and answers the root. A test gives a
worker the numbers of traces that it still holds, for other jobs, and fails if no number was in fact reused.

## Can the drills fail?

Four bugs were planted, one at a time.

| bug | drill | what it said |
| --- | --- | --- |
| the vote gate waits for nobody | `disks` | node 1 did not wait for node 2 |
| a node does not fetch the blobs that an entry names | `disks` | no coordinator could serve the output of j1 |
| one verdict in 97 names the next step | `disputes` | promise 3 is broken: the verdict fits no confession |
| timeouts are a twentieth as long | `storm` | the referee gave up on a worker that was answering |

Not tried on real processes: a failed fsync, which only the tests of `replica` and `blob` inject, and power loss.
