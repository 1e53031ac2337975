# A node reads a large input in place, and tries it seldom

Once [outputs went round the node](signed-urls.md), it still moved about 1,000 MB for an input of 100 MB. It needs the input for three things.

| for | it read | now |
| --- | --- | --- |
| checking the pack at submission | all of it, after storing it | all of it, from the bucket. Its list of pieces is made in the same pass. |
| admission tests | the first steps of a job, for eight tests at once, and then every 20 s | one test at once |
| timing the batch | the first steps of three jobs | That test is the first timing too. |

Further tests and timings wait a second for each MiB that the last one read, and at most ten minutes. That, with blocks that all trials share, took the node from 2,272 MB to 1,520. For tests it is a lasting saving.
The second and third timings are only put off, so a batch that lasts some minutes still pays for them, and until then its deadlines rest on one sample.
A timing's clock stands while it waits for the bucket, since a worker has the input on its disk.

Since then, one test is enough, and a small batch has only that trial: see [the bug](bugs/b3-bytes-1-trials-of-a-far-input.md).

A pack of 16 MiB or more is read in blocks of 256 KiB, of which a node keeps up to 256 MiB for a few minutes. So a dispute about one step no longer waits for 50 GB, and a node needs no disk for it.
Such a read cannot tell a bad pack from a bad bucket. So after any error the node fetches the whole blob, checks it, and tries again, as it did before.

## What we kept, and what we left

- The check at submission is the last 100 MB that cross the node. Without it, a lab's bad pack would look to each worker like a fault of its own disk. We kept it.
- Tests of no steps would read nothing, but would admit a machine that computes differently, only for it to be convicted.
- Each node sets its own tests, so each reads what the first steps read. For a model that reads all of its input at once, that is all of it.
