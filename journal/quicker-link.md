# The quicker link sends an output, or a dispute's state

## The problem

Two machines hold each output, and both sides of a dispute hold the state before the wrong step. Their uplinks may differ a hundredfold, and nothing took account of that.

- The latest to commit was asked for the output. A third machine at 2 Mbit/s made a batch take over twice as long as it had without that machine.
- Both sides uploaded the same state, and the verdict waited for the slower. A worker makes and sends one such answer at a time, so a cheat on a thin link held up all its jobs in turn.
  In a real `thin_uplinks`, three of its verdicts came at 108, 147 and 184 s. The nodes' disks showed both sides' packs under one digest.

## Outputs

| option | |
| --- | --- |
| Always ask both. | Not built. On equal links it doubles the night's 20 TB. |
| Both send a part. | Not built. It gains at most a factor of two, and only when both links are thin. A join that fails blames nobody, so each must then send it all. |
| Log each worker's speed, and have the ledger choose. | Not built. The ledger would not see a queue, or a link that has just become slow. |
| **The leader bypasses the question if the other holder would be twice as quick.** | Chosen. The ledger already asks the other holder then, and takes the first output to arrive. So no rule changes. |

A node times each worker's uploads by the bytes that arrive, so a worker can seem quick only by being so. One that is slow on purpose moves its uploads to others, as it could before.
An upload to a bucket is timed only when it ends. Until a link has been timed, its upload is taken to need as long again as it has had.
A holder that has never been timed is tried if the batch is near its end, or the first has a queue. On equal links the outputs are sent under 1.05 times.

On real processes, 30 jobs with 5 MB of output took 17 s on two machines, and 14 s with a third at 2 Mbit/s. One of the 154 MB crossed that link.

## Disputes

This rule has since been [replaced](one-state.md) by the first option below.

| option | |
| --- | --- |
| Both sides sign first, and the referee then fetches the chunks from either. | Not built. It changes the answer's format, the worker and the referee. It would also spare the bytes that the slower side sends meanwhile. |
| Bypass the slower side, and call the other as a witness. | Not built. The referee would take a whole section twice, and the verdict would still need the slow upload. |
| Refute a root on the other side's step alone. | Unsound. Only a fingerprint says that both stand on one state, and a liar can forge that. |
| **Keep the first answer's blobs, and tell the other side that it need not send them.** | Chosen. Answers, rulings and evidence are as they were. |

The blobs are copied to a majority, as the evidence would have been a little later, and within the room that hints have. So a first answer costs the nodes its whole upload for a while, even if the dispute ends in a drift.

## What each gains by itself

These are the means of 100 simulated seeds of `thin_uplinks`, with an error of 0.02 to 0.05. [The simulator was corrected first](quick-reactions.md#the-simulator-was-too-kind).

| | ratio |
| --- | --- |
| before | 2.71 |
| the quicker holder delivers | 2.70 |
| one copy of a dispute's state | 2.16 |
| [a check beside a dispute with a convict](quick-reactions.md) | 2.52 |
| all three | **1.94** |

We had expected most from the outputs. But that night's last jobs are nearly all lies, and its outputs need only a tenth of its time.

## An independent attempt to break it

A reviewer who wrote none of it played 2,000 audited games with kept blobs, and ran an executable's dispute on three real nodes with one side's uploads blocked. Every use of a blob was released. It found three things.

| find | mend |
| --- | --- |
| If the judging node's copy of the kept pack had rotted, the honest side was taken for silent. It had a sound copy, and had been told not to send it. | Such an answer is dropped, the copy is checked, and the worker is asked for its own. With the rot planted, the verdict now comes. |
| The orders did not say which attempt a blob was for. Two colluders could have a victim stop the upload that another dispute needed. | They name the attempt. |
| Junk was kept too: an output in a dispute's answer, and the blobs of a bad proof. | It is not. |

One remark stands. A kept blob that every node loses counts as lost in a backup, until its dispute ends.

A second reviewer read the mends, and ran only their tests. It found nothing. A worker knows a kept blob by its digest, and a node by its whole name. So a liar might hope to stop the honest side's upload with a name that differs.
But unknown fields are dropped on arrival, and a blob with a false size is not kept. A damaged pack has no chunks, so any rot ends in the mended case, and never in a bad proof.
