# The log orders deleting and naming

## The problem

A blob is stored first, and named by an entry afterwards. A sweep took a blob that was not named for unused once it was two hours old.
That is safe only if every clock is right and nobody is held up. Each failure had got a guard of its own: remembered dates, a list of the process's own keys,
a lifetime for the ledger's answer. A node two hours ahead [still deleted](bugs/b2-known-5-fast-clock-deletes-an-output.md) the only copy of an accepted output.

## The options

| rule | |
| --- | --- |
| Go by the bucket's clock, and reuse only an object that is named. | Not built. The blob can be named, reused, dropped and swept while the proposer is frozen. |
| A node deletes only what it has watched for two hours, by the monotonic clock. | Not built. The same hole, and a node that restarts often would free nothing. |
| Log a lease before each upload. | Not built. Every large output would wait for one more commit, and a dead node's leases need a clock to end. |
| **Log each deletion first. No entry may name that blob until it has been stored again.** | Chosen. Only the sweep pays, and a blob that comes back after its deletion. |

## Why it is safe

A sweep lists its copies, and then logs `Clear`. The ledger marks the blobs that are not named at that place in the log, and counts their clearings.
The sweep deletes only those, and only the copies that it listed. On a node's disk, a copy that has been confirmed since counts as another. At first its date showed that. But the chaos drill keeps backdating files, and so kept them from being deleted. It is now a mark in memory.

A command that brings a marked blob is void. `Stored` takes the mark away, but only if its node read the present count before it began to store.
So those copies are younger than every listing that a `Clear` has followed. An object has the count in its key, and nobody relies on one with a lower count.

The two hours remain, but they now only spare work. If a sweep comes too soon, a worker gets its question again with a new deadline, and a client gets an error that it may retry.

A node's cache of the bucket needs no `Clear`, and nor does an upload that no node has relied on.

## Cost

One entry for each 256 blobs that are deleted, from each node if there is no bucket. About 40 bytes in the ledger for each blob that was ever deleted.
One more read for each blob that a command brings. None of this was timed.
