# No timer says that a ledger is current

## The problem

After a start of all nodes, 5 s without bad news opened the cluster. The bucket's note lagged by 5 s too, and a start went on without it. So old images, and a
majority that had missed a restore, confirmed writes that were then lost: [known-1](bugs/b2-known-1-old-images-serve.md), [known-2](bugs/b2-known-2-empty-machines-found-a-ledger.md),
[known-3](bugs/b2-known-3-cut-off-majority.md) and [known-4](bugs/b2-known-4-copy-of-the-lone-node.md). We had called these limits that no design removes. Most were trade-offs.

The options below were weighed on paper, and only those in bold were built. Their cost in time was not measured.

## With a bucket

| option | what goes wrong |
| --- | --- |
| A lease, which a restore waits out. | It rests on the rates of clocks, and every restore waits. |
| One object, replaced on a condition. | Some stores lack conditions, and some replace nothing. |
| **Store a note, then read all notes, then confirm.** | Three round trips for each round of writes, and no confirmation while the bucket is down. |

Of two ledgers, the one that stores its note later must see the other's. `rollback/fence.go` has the rule. Reads store a note too, but go on if the bucket
fails. Otherwise `status` could not say that the bucket is down.

## With none

| option | what goes wrong |
| --- | --- |
| Wait for every worker. | One machine that stays off keeps the cluster down after a power cut. |
| Always wait for the operator. | No cluster comes back by itself. |
| Wait only for a worker that has a milestone. | A fleet of containers loses its disks in the same power cut. |
| **Wait for one worker or an operator's milestone, and still give all workers 5 s.** | The first to call may know as little as the images. That stays an open bug. |

A restart of the processes must not wait. So a node seals its notes once it serves: it records the machine's boot, the note's inode, and the ctime of an empty
file. A majority of whole seals opens the cluster. The boot alone would have passed copied folders. A copy of the note in `/dev/shm` would be lost with each container.

## A first start

With no bucket, empty machines read the same bytes at their first start as after the loss of everything. So only something that is used up can tell the two apart.

| option | what goes wrong |
| --- | --- |
| A command that founds the cluster. | Every first start has one more step, and a script that sets machines up would repeat it. |
| A ticket beside the configuration. | Only the configuration is copied to a node, and it may be read-only there. |
| `init` leaves a first milestone with its user. | The first command fails from any other account. That includes the documented start on Kubernetes, and `check/`. |

None was built, so this stays open. The last is the cheapest.

## Wrong guesses

- We thought that an operator who upgrades has a milestone. 7d183a9 gave none, so its cluster stayed closed. That upgrade now counts as the operator's word.
- We thought that a failed write could simply be refused while the bucket is down. But the note has to follow the write, so the write is in effect by then. The error says so.
