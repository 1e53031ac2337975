# A piece is the unit of transfer, and the blob stays the unit of everything else

## The problem

Measured at ee4bd1ef, on three nodes with no bucket:

- One changed byte of an input sent all of it again, to the nodes and to every worker.
- A node's restart lost every unfinished upload, and a worker threw away a download that had timed out.
- The nodes spent 16 to 20 s of processor time on each GB of output, from its upload to the lab's download.
- An input of 5 GB was refused, after it had been read. A killed download left hidden folders for good.
- Four places in the code each decided by their own conditions whether a blob could be deleted.

## What a piece is for

| option | gains | costs |
| --- | --- | --- |
| Store pieces, and name a blob by its list | Two versions of an input share their room. | Every digest that three releases stored changes, or lives beside a second kind. The ledger counts references to 5 million pieces a night. Cutting becomes part of a step, so a changed cutter convicts honest workers. Permission, loss and leases all go by piece. |
| **Store blobs, and keep the list beside each as a hint** | No record, root, backup or piece of evidence changes, and the leader does nothing new. | Two versions of an input take the room of two. A receiver copies the unchanged pieces on its own disk. |

Only the second was built. An independent attack on the first, on paper, found seven ways to lose or leak data, such as a false list under a true
digest, and a deletion in flight that hits a piece which another blob has just begun to use. With the second, every receiver still checks the blob's own digest,
so a false list can only fail a transfer.

Transfers go in order. So a partial one is the start of a file, and needs no bookkeeping: after a crash it is hashed again, and cut at the first wrong piece.

## Where to cut

The file has 58 MB: ETOPO5, the Levitus climatology and the Navy's monthly winds, from Debian's `ferret-datasets`, joined into one classic NetCDF file and edited with NCO.
The table gives the share of the new file that lies in new pieces.

| | fixed, 1 MiB | restic/chunker (cede8dbf) | our hash, 19 bits (5bf55c46) | **our hash, 18 bits** |
| --- | --- | --- | --- | --- |
| one value changed | 1.8% | 1.1% | 1.6% | 0.9% |
| the same, and NCO adds its line to `history` | 100% | 2.8% | 9.5% | 8.8% |
| an attribute added | 100% | 1.8% | 8.0% | 8.0% |
| one month appended | 2.0% | 2.2% | 13.0% | 8.9% |
| one value changed, in compressed NetCDF-4 (23 MB) | 74% | 54% | 62% | 51% |
| MB/s in Go, with the pieces' digests | 1,700 | 600 | 970 | 1,100 |

Fixed sizes lose: NCO lengthens the header by default, and so moves every byte. Nothing helps much with compression, where one value changes a large chunk.

restic's cutter sends least, and we did not keep it. At first the sender could choose any cut, and the node kept the first list. The attack showed that this leaks: a lab uploads a
guess at another lab's file with an odd cut, and reads the list back. A stock cut means that somebody had the file. So there must be one cut, which the node makes itself, and the Python client, which has
no dependencies, must find it too. A Rabin hash needs a loop over the bytes there. Ours can be computed for all bytes at once in one large integer, at 200 MB/s.

We guessed that any rolling hash would do as well as restic's. It does not. Most of the 8% is the first 4.6 MB, in which our hash finds no place to cut; we did not find out why. A window of
64 bytes gave 2 to 8%, depending on the constant, so we did not tune it on one file. Pieces are now capped at 2 MiB, which came after this table, and bounds the cost of a change in place.
The loss is a few MB for each edit, whatever the file's size.

Outputs and states are unlike any other blob, so they are cut every 8 MiB, and never searched.

## With a bucket

At first an edit still sent 99% again. Only one node had the old list, and none had the old bytes. Now that node gives the list to its peers. If most of an
upload is known, the node takes it in place of the bucket, and reads the unchanged pieces from there. `measure/transfers changed` then gave 0.9%, for the lab and the workers together.
The node's link carries that input twice, and the lab's is usually the slower one. A copy inside the store would spare it, but needs parts of 5 MiB; we did not build that.

## The nodes' processor time

Twenty outputs of 50 MB, on three nodes and four workers that shared 7 cores of a busy machine. The figure is the three nodes' time together, for upload, acceptance and one download.
Each row adds to those above it. The middle rows are single runs, good to about 1 s.

| change | s for each GB |
| --- | --- |
| ee4bd1ef, three runs alternating with the last row | 20.1, 17.8, 16.4 |
| pieces alone | 20.2, where ee4bd1ef then had 19.6 |
| bulk on HTTP/1.1 connections of its own, and a referee that no longer reads the output (2.0 s of this, by the profile) | 13.3 |
| writing 128 KiB at a time, where TLS gives 16 and each write measured the disk | 11.4 |
| not hashing an upload again a moment after it has arrived | 10.3 |
| the same code, three runs | **9.7, 9.2, 9.3** |

**That misses the target of 8.** The same batch with empty outputs costs 0.6 s. By the profile, the rest is four hashes (2.5 s: one on each node, and the list),
encryption (1.9), sockets (2.4) and files (1.4). The floor of 4 s left out the last two.
`measure/transfers processor` puts each node in a network namespace of its own. With the machine overloaded two to three times, it gave 27.6 s before, and 15.8 and 16.8 after.

Gathering TLS records into writes of 128 KiB (d63cb7cd) gave 9.2, 9.1 and 11.0, so it was taken out again. Dropping the lists of outputs would gain 0.6 s. Then a wrong
byte would show only at the end of a download. A worker could send the list, but then a hostile one could double the cost of every download of its output.

In those runs the lab's download went from 394 to 455 MB/s to 784 to 908, from all three nodes, eight outputs at a time.
A thousand jobs with outputs of about 100 kB cost the nodes 12.6 and 14.2 s before, and 13.4 and 13.1 s after: a blob of up to 1 MiB has no list.

## Large inputs

These files were sparse. One of 70 GiB is refused in under 0.1 s. One of 5 GB was submitted in 34 s, with 63 MB of memory in the client and 119 MB in the node.
One of 50 GB was read and cut in 168 s, with 128 MB. It was not uploaded, for want of a disk.

A later try used btrfs with `compress-force=zstd:1` on a loop device, where written zeros take almost no room. The file had 50 GB, with 1 GB of random bytes in 1,000 places.
Its 12 cores were shared, on a machine with a load of about 140.

One `submit --out` of eight jobs went through one node, with no bucket, to two workers with two slots and `--disk 60GB` each. Each job read 1 MB of the file's last 400 MB.
It took 718 s. All eight outputs matched a native run, each worker held one copy, and nobody gained suspicion. The phases were sampled every 20 s.

| phase | about | peak memory |
| --- | --- | --- |
| the client reads and cuts | 260 s | client: 154 MB |
| upload | 260 s | node: 146 MB |
| both workers stage, and run the jobs | 198 s | each worker, without its children: 74 MB |

`exec` packed the file afresh for each of its trials and checks. After 17 minutes it had read 437 GB and submitted nothing, and we stopped it.
Those runs now share the pack of an unchanged file of 32 MiB or more (`TestALargeFileIsPackedAgainOnlyIfItHasChanged`). We did not time `exec` again. A directory is still packed each time.

## One rule for deletion

`blob/keep.go` has it: **a copy may go if no lease covers it, and it is either unwanted or spare.** Both sweeps, and both ways of making room, only choose which copy to ask about.
The ledger's drops and pins say what is wanted, and delete nothing.

A ledger may call an object in the bucket unwanted only if it has named the blob since the object was stored, or if the same process stored it in vain. So yesterday's backup deletes none of today's outputs.
We did not log leases. That would add an entry for each output. A lease is the copy's date, and only a backup or a slow submission logs a pin.
The price is that an object whose node died before naming it stays in the bucket.

The attack found one hole: a node that is paused for hours, between asking the ledger and deleting, could take an object that others had come to count on. The ledger's answer now lasts ten minutes.
