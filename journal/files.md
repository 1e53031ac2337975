# States with files

**Partly replaced.** An output is now [delivered from the root](delivery.md), because re-running the last stretch meant uploading all of the memory.

## The problem

The game was built on a state that is one array of a fixed size. The worker hashed it, wrote it to its trace file, and handed it to the
referee. An unmodified model has no such array. Its state is a process, whose size changes, and files: gigabytes of forcing of which a
step reads a little, and an output that grows all night. A prototype put every file in the state, and hashed all of them every time.

The aim was that a step, a dispute and a piece of evidence cost nothing for files that they do not touch, with one protocol for both
kinds of program.

## The decision: the state is a digest

Memory and files are trees of chunks of 64 KiB, named by SHA-256. The state that the protocol sees is the name of the top: 40 bytes, of
one size, whose digest is still their SHA-256. The tree of the trace, the questions, the signatures and the ledger's rules did not change.
An instance gained methods to fingerprint, save and restore itself (2b7c71a), and an answer gained a pack of chunks (4a4d030).

The other choice was a state of varying size that holds a table of files, with only their contents outside. We did not build it. It
would have needed an index in the trace file, whose offsets are now computed, and a table that grows with every file. A state of 4 GB
would still have been one array, copied several times in each answer. With memory in chunks too, streaming came for free.

## Who supplies a chunk

| option | for | against |
| --- | --- | --- |
| The referee asks the worker for each chunk as the step needs it. | The worker does no extra work. | A cheat can keep the referee waiting in mid-step, once for each chunk. An answer is no longer one message that any node can judge. |
| The worker sends every chunk that the state names. | Simple. | It grows with every file that the job has written. |
| **The worker takes the step first, and sends what it touched.** | One message, of the least size. | To deliver, one of the two workers runs the last stretch again, which is at most a 75th of a long run. |

Only the third was built. It is sound because no ruling depends on a chunk being absent. A chunk is checked against the digest that led to it,
and a missing one ends the step, so the program never learns of it. The answer then counts as silence, which a cheat could always choose.
A test withholds and damages each chunk in turn, of an honest step, a wrong step and a delivery.

Input chunks come from the nodes' own blobs. Otherwise every delivery would upload the forcing that the last stretch read. That is why
evidence has a pack of its own, made by the referee from all that it used. It also lets evidence outlive `drop`.

## One blob for an output

A model such as MITgcm writes hundreds of files. A blob for each would cost a sync on a majority and a record in the ledger for each, 40,000 times a
night. So an output is one blob: a plain tar archive, followed by an index of its chunks. Counting references, `drop`, backups and buckets
needed no change, Python unpacks it with its standard library, and the next night mounts it as it is.

The price is that a job that wants one restart file downloads all of the earlier output.

Small inputs had the opposite trouble. They travel inside each job's record, so a namelist of 20 KB that 10,000 jobs share would have made a
submission of 200 MB. The client now pads such a pack until it is a blob, once its copies add up to 128 KiB.

## What it costs

A dispute over step 150 of 300, in a small program with 128 KiB of memory (`go test ./internal/protocol/referee -run Untouched -v`).
The second column adds 64 MiB of inputs in 5,001 files, and 64 MiB that the first step wrote. The disputed step touches none of them.

| bytes | alone | with 128 MiB untouched |
| --- | --- | --- |
| the chunks of the answer | 135,536 | 135,536 |
| the evidence file | 275,569 | 279,119 |
| read from packs, by both runs, both answers and the referee | 1,469,999 | 1,441,341 |
| read from one worker's trace file | 164,821 | 276,793 |

The last row does grow: each answer reads 36 bytes for each chunk on the trace file. The evidence grows by the extra levels of the index of
names. A step, with a hash of the files after it, took 30 to 32 µs alone and 29 µs beside 1 GiB (`-bench StepWithFiles`).

Memory is another matter. The referee must restore all of it, so an answer and its evidence are as large as the model's memory.

**At 4 GB.** `cmd/twinstep/testdata/river.c`, holding 4.0 GB and writing 4.0 GB, with one node and two workers on 8 cores of a machine that was
heavily loaded. It was tried once, with no dispute. A liar was tried at 1.6 GB, and named at its step. Its evidence had 2.1 GB, and took
36 s and 1.6 GB of memory to verify.

| | |
| --- | --- |
| admission tests; the two runs of 24 steps; the delivery | 59 s; 69 s; 98 s |
| most memory in the node, and in each worker | 4.1 GB, which is the one instance |
| `results --out` | 22 s and 48 MB; the file equals that of a run outside the jail |

**With faults.** Two chained batches of 150 jobs ran on three nodes and five workers, one of them a liar. In each of 18 rounds a node and a
worker were killed, and in four of them the node also lost its disk. The cluster was then restored from a backup. All 900 files that we
compared equalled those of runs outside the jail, and the liar's one lie was the only verdict.

## What we got wrong

- **We blamed a slower hot loop on one more call.** With the new interface, committing to the 16 x 16 model went from 1.07 times the bare
  model to 1.11, while 64 x 64 went from 1.14 to 1.13 (`BenchmarkCommitment`, 2b7c71a against its parent, taking turns). A faster
  fingerprint then brought the first to 1.055. Two variants that both avoid the call gave 1.041 and 1.056, so the call is not the cause. It may be
  how code or data happen to be aligned. The loop keeps the call.
- **A hostile state could fill the referee.** The first version let a replay write chunks without limit, and kept every part of a tree that it
  had read. A state can hold any code, so both needed bounds (7ffe060).
- **The index of a pack was read in pages of 11 KB.** Beside 64 MiB of untouched inputs, that doubled what a dispute read. Pages of 700 bytes
  took the increase to a quarter.
- **A lazy cheat is not always convicted.** It never takes the step, so it has no chunks to send, and is merely silent. That is sound. The
  rehearsal's cheat takes the step in order to be named.
- **A run that a node only times kept its checkpoints in memory.** With a state of 1.6 GB, the node peaked at 7.6 GB. Such runs, and admission
  tests, now keep none.
