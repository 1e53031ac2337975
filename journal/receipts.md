# Receipts

## The problem

A fault had evidence that anyone could check, but an accepted result had only a line in a table. A reviewer had to believe the lab, and the
lab had to believe that the cluster would say the same tomorrow. After a restore it does not, and nothing told the lab so. The workers did sign
their roots, but a node checked each signature and then threw it away.

The budget was a tenth of the rate of `drill load`, where a job has about 100 µs in all. [docs/receipts.md](../docs/receipts.md) describes the result.

## Where the log lives

| option | why, or why not |
| --- | --- |
| A log beside the ledger, such as Tessera, which the leader feeds | Not built. It would be a second store that must survive wiped and rolled-back disks, so it would need its own [vote gate](vote-gate.md). An outcome could be shown before it was logged. |
| The leader hashes outcomes in the background, and proposes the hashes | Not built. It keeps the hashing out of `Apply`, but needs a queue of what is not yet logged, and receipts would come late. |
| **`Apply` appends the statement in the entry that decides it** (4576526) | The tree is then a function of the Raft log, like everything else, and needs no recovery code. |

Any node signs a checkpoint when it is asked, from committed state. The key is derived from the CA's, and Ed25519 is deterministic, so all
nodes give the same bytes and no checkpoint is stored. The right edge of the tree is in memory, so a job adds 64 bytes of hashes on average, and reads nothing.

A stopped batch may have a million jobs that never started. One statement covers them all, by their positions and the batch's digest.

## What is in the log

The entry is the in-toto statement itself. A compact binary entry would be cheaper to hash, but then another verifier could check only that some opaque
bytes are in the log.

A statement is about 1.4 KB, so we store only its hash, and write it again from the job's record on request. That needs bytes that never change.

| writing one statement | time | allocations |
| --- | --- | --- |
| `encoding/json` (4576526) | 6.3 µs | 14 |
| **by hand** (6787921) | 2.5 µs | 5 |

These are three alternating runs of `go test -bench Encode ./internal/protocol/statement`, on a busy machine. Speed was the smaller reason. `encoding/json` has changed how it escapes
characters before, and nodes that were built with different versions of Go would then sign different trees, with no error.

Three details of the records would have broken old receipts. A worker's key changes when it enrols again, and the referee's at every start, so each attempt keeps the key
that signed it. A recall can change an attempt's owner, so the attempt also keeps the owner under which it vouched. Certificates have random signatures and are not
in the ledger at all, so the node makes new ones for the logged keys. The simulator's auditor now rebuilds a job's statement after every change to the job, and compares it with the log.

## What it costs

**The first version missed the budget.** `drill load --workers 3000 --jobs 100000`, timed alternately on an idle machine with 32 cores, in jobs/s:

| pair | 1 | 2 | 3 | 4 | 5 | 6 | median |
| --- | --- | --- | --- | --- | --- | --- | --- |
| without receipts (8c76865) | 8,947 | 9,108 | 9,185 | 9,320 | 7,336 | 8,265 | 9,028 |
| with them (4576526, and the writer by hand) | 8,084 | 8,113 | 8,210 | 7,162 | 7,383 | 7,373 | 7,734 |

That is 14% by the medians, and 10 to 11% in the four pairs where the host was quiet, which are all but the fourth and fifth. We had guessed 4%, from the time that it takes to write and hash
a statement. It is about 12 µs a job, so most of it must be elsewhere. The candidates are one more write to the store for each job, and the 250 bytes or more of signatures, keys and path that
now go through the Raft log and into the job's record.

Since then the hashes are stored in pages of 128, which takes one write for 64 jobs, and statements reuse one buffer. That change was not timed by itself. Timed alternately with 3160071, the whole
system kept 73.5% of its rate before it (6ce58a4: 7,085, 7,538 and 7,690 against 9,762, 10,253 and 11,002), and 77.4% after it (bf41e4a: 7,552, 7,426 and 8,093 against 9,144, 9,755 and 9,927).
**That misses the 80% that we meant to keep.** The next
step is to keep each key once for its worker, not in every attempt.

## Workers sign a root, not an output

The first sketch put the output's digest next to the signatures. That binds nothing: a coordinator could attach any output to two honest signatures. The
referee already sees the path from the last state to the root when the output is delivered, so the statement now includes it. For 50,000 steps that is five hashes.

At first this worked for step functions only. An executable's last state now [holds its folder's digest](delivery.md), so the same path serves it.

## Alarms

An offline check cannot know of a later alarm. We considered refusing a receipt for a job with an alarm, but then nobody could prove that the alarm was
raised. So the receipt is always the log's latest statement on the job, and an alarm has its own in-toto predicate type, which no policy for accepted outputs will match.

A rewritten history makes `results` warn, but not fail. The operator restores a backup on a bad day, and failing every script of every lab would make it worse.

## How it was checked

- Flipping each bit of a receipt in turn makes it fail to verify, in the certificates too. That took a check that the file is spelled exactly as we would write it, since
  base64 has spare bits and a signed note may carry further signatures.
- torchwood's `spicy` accepts a proof and rejects a doctored one, in CI. Its library's `VerifyProof`, which also reads the proof's first line, agreed in one run by hand.
- The drills compare every checkpoint that they see with the one before. `disputes`, `storm` and `disks` found no contradiction.
- We planted two bugs. When each node hashed something of its own into the tree, `drill disputes` reported a contradicted checkpoint. When a restarted node forgot
  the edge of the tree, **`drill disks` and a small `drill disputes` passed**, probably because their nodes rebuild so small a ledger from the Raft log. The ledger's transcripts and the simulator
  both caught that one.
