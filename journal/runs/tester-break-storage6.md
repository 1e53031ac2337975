# An attack on the last fixes to restores and moves

An independent tester ran these on real processes, on 54ee2856 and 649606fe.

| tried | result |
| --- | --- |
| One node, and three, with a bucket, through 21 and 22 starts: restores, images of each history, `--lost`, lost notes and empty disks | Each served or waited as it should. |
| Four moves in a running, restored cluster with two workers and three submitters. The old machine was the leader, a follower, frozen or dead. | On the two commits, all 306 and 263 batches were confirmed and kept. No old machine ran on, and nobody was accused. |
| Images from before three overrides, on three nodes and five | One `--lost` was enough. |
| Four backups at once to one file | It had every batch. |
| Workers, with a rehearsal at a retired address | They stayed away on 649606fe, which has that fix. |
| An old majority whose leader the restore names in `--lost` | [break-storage6-1](../bugs/break-storage6-1-old-leader-named-in-lost.md) |
| A move to a rehearsal's address | [break-storage6-2](../bugs/break-storage6-2-move-to-the-rehearsals-machine.md) |
| A restore on a clock that is ahead | [break-storage6-3](../bugs/break-storage6-3-restore-on-a-fast-clock.md) |
| A node of an earlier restore, in which clocks were ahead | [break-storage6-4](../bugs/break-storage6-4-node-of-an-earlier-restore.md), which is open |

The same tester then fixed the first three. With those fixes the first row passed again. The commits 4eca3f4c and 75b66e78 had changed no existing test, but for a header in the client's fake node.

Not tried: Python or a Go program of its own after a move, host names that lead to new machines, and a bucket that fails during a restore.
