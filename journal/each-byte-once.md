# An output is sent from its trace

## The problem

An earlier study gave one job 1 GB of output, on 810e1c4c. The worker that delivered spent 16 s of processor time on it, where the model alone took 2 to 3. By the profile it hashed the output 8.5 times,
and it wrote it twice. So did the lab. With no bucket the nodes took 12 s for each GB. And both workers of a leg downloaded the start that they had just computed.

The code shows nine passes of SHA-256. The run hashes each chunk as it writes it. The last step then makes the pack in order to name it: that checks each chunk as it reads it back,
hashes it again for the pack's index, hashes each file for the listing, and hashes the whole. The delivery did those four again, and wrote the pack.

## The passes

| over each byte of an output | roofline | 7e138947 | now |
| --- | --- | --- | --- |
| SHA-256 on the worker that delivers | 2 | 9 | **3** |
| on the other worker | 2 | 5 | **3** |
| on the one that delivers the end of a leg, over its state | | 6 | 3 |
| writes on the worker that delivers | 1 | 2 | **1** |
| SHA-256 on three nodes with no bucket | 3 | 4 | **3** |
| SHA-256 while the lab fetches it, before its two checks of the saved files | 2 | 3 | **2** |
| writes at the lab, from 256 MiB on | 1 | 2 | **1** |
| downloads of a leg's start by the two that computed it | 0 | 2 | **0** |

**The worker misses its roofline by one pass.** An output has three names, and each has a reader. A dispute needs the tree of chunks. A receipt and `sha256sum` need each file's digest. S3 and every receiver check
the blob's own SHA-256. To name the blob by its tree would save a pass, but [a bucket could not check an upload](who-checks-an-upload.md), and nodes would read 20 TB a night.
The three hashes see the same aligned blocks, so one routine in assembly could interleave them. We did not write one: no library has it, and a fault in it would convict honest workers.

## The measurements

`measure/transfers outputs legs processor`, by turns, with all processes on three cores of a VM whose load was 40 to 100. The bytes are exact, and the times are rough.
Each worker's time includes the model's own, for which the study found 2 to 3 s.

| | target | 7e138947 | 6b67c14b |
| --- | --- | --- | --- |
| `outputs`: the times that a worker, and the lab, write 1 GB | 1.2 | 2.0 | **1.0** |
| the worker that delivers, s for a GB | | 22.3, 22.1, 23.0 | **12.8, 11.5, 12.1** |
| the other worker | | 12.7, 11.9, 12.5 | **10.6, 8.5, 9.9** |
| the nodes, with their timing of the batch | 8 | 20.3, 21.9, 22.8 | **20.3, 17.5, 19.7: missed** |
| `processor`: the nodes, with 50 outputs of 20 MB | 8 | 20.5, 20.5 | **22.3, 21.4: missed, and no better** |
| `legs`: MB that two workers receive, over four boundaries of 256 MiB | 64 | 2,190 | **6** |

The nodes' gain is smaller than the noise. So we also profiled both builds at the same time, on the same cores, with six outputs of 100 MiB. The nodes took 25.8 and 22.6 s for a GB.
Of that, SHA-256 fell from 2.9 to 2.1. In the new build, sockets took 4.7, encryption 2.1, files 3.0, and Go's scheduler 2.7.

## The worker

| option | |
| --- | --- |
| Keep the pack that the last step makes. | Both workers would write the output twice. By argument. |
| Keep only the names, and lay the pack out again from the folder when it is asked for. | A sparse file's short chunks change the pack's index, and only reading shows which are short. So no range could be sent before all had been read. By argument. |
| **The last step writes a recipe: the tar headers and the index as bytes, and each chunk as its digest.** | It takes about 80 bytes for each 64 KiB, and a header for each file. Either holder can send any range at once. |

Three changes, with the passes that each takes from the worker that delivers:

- **The recipe: four, and one write.** The answer is read from the trace, and checked against the end under the root. No root or output has changed by a byte.
- **A chunk's digest is not taken again for the index: one.**
- **A chunk of a file is read back against an XXH3 checksum: one.** That costs 0.07 s for a GB, where SHA-256 costs 0.7.

Our first idea was to drop that check, since the node hashes what it gets. That is wrong twice. A chunk that rots before the last step would give a wrong root, and its worker would be convicted for its disk.
And a worker whose upload is refused tries again for ever. Now the read fails, and the worker gives the run back, or replaces its answer by "unavailable".
A hostile program can write two chunks with one XXH3, and a crash could leave one in the other's place. So a run that resumes, and every checkpoint, still checks digests.

A run that ends in [a piece](hints.md) has no recipe, and names its output once more. We did not send files before the root: [early delivery](early-delivery.md) already overlaps the upload with the check.

## The start of a leg

The next leg is granted only after this one has closed, and its trace has been freed. To copy each leg's output to the cache would write a state for nothing, since in a large fleet the next leg seldom comes to the same worker.
So the cache gets a hard link to the trace, as a spare file. If the leg does come, the output is copied from there into the download's part, and the usual check takes what is sound and fetches the rest.

The scheduler does not yet prefer that worker, so a large fleet gains little. A step function's worker still downloads, since it is the referee that computes its last state.

## The lab

A download of 256 MiB or more was written as a part, so that it could go on after a kill, and then unpacked. Now the files themselves are the part, and the tar's other bytes lie beside them.
The next download reads those back in order, and fetches from where one is short. The price: a byte that a power cut has changed shows only at the end, and then all is fetched again. Before, the list found the piece.

## The nodes

The node that takes an upload hashed it a second time, for its list of pieces, and a download hashed each piece and then the whole. Now an output's list has the state of the blob's own SHA-256 after each 8 MiB.
That costs its maker nothing, and whoever has checked the pieces has hashed the blob. A false list still only fails a transfer. Each side saves 0.7 s for a GB. A caller that has not asked for such a list is told that there is none.

**The nodes miss their target of 8 s, and this design cannot meet it on this VM.** A program of 30 lines, with nothing of ours in it, gave these seconds for a GB, in three runs each on three busy cores:

| | | on three nodes |
| --- | --- | --- |
| SHA-256 | 0.70 to 0.82 | three times: 2.2 |
| Go's TLS over loopback, both ends | 2.34 to 2.45 | half of the upload, two copies and half of the download: 7.2 |
| writing a file and syncing it | 0.55 to 0.57 | three times: 1.7 |
| **together** | | **11** |

So the earlier roofline of 4 s left out most of the cost, which is the kernel's. With a hash at the receiver, a hop took 3.1 to 3.2 s. We tried these on it, and built none:

| | s for a GB |
| --- | --- |
| reading 256 KiB at a time under TLS | 3.0 to 3.2 |
| writing that much at a time | 2.8 to 3.1 |
| both, and waking the reader only for 128 KiB (`SO_RCVLOWAT`) | 2.5 to 3.0, and the end of each body needs care |
| a file with `fallocate`; with `O_DIRECT` | 0.33 to 0.49; 0.23 to 0.39, and the download then reads the disk |

What is left is fewer copies, which would cost durability, or TLS in the kernel, which Go does not have. A bucket takes the bytes off the nodes altogether.

## The child's reads

The confined child has no file of its own, so each byte that it read crossed a socket, and was copied six times on the way. Now the parent reads into 256 KiB that both have mapped. `program check` of a program that reads
800 MB took 17.3, 17.9, 19.3 and 21.4 s of processor time before, and 13.1, 14.1, 16.0 and 16.4 after, by turns. We looked at it because of [a bug](bugs/b3-bytes-1-trials-of-a-far-input.md).

## An independent attempt to break it

It ran 400 random programs, with holes, links, renames, edited inputs, failures, legs and resumptions, on both builds. All 890 runs had the same root and output, and the trace gave the named blob each time.
Sixty children that were killed or cancelled left no mapping or descriptor. It did not try pieces or heirs, for which the usual tests pass. It found two things:

- A leg's link may have become another run's trace after a restart, and could write more than the blob's size. That is now bounded.
- No room is reserved for the recipe. With 65,532 empty files whose paths have 750 bytes, the trace took 235 MiB where 132 were reserved. A worker with a tight `--disk` then gives the run back. We left that: the pack was larger, and was not reserved either.
