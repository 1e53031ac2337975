# An attack on the fixes to notes, restores and the operator's tools

An independent tester ran these on real processes, on 707707ae.

| tried | result |
| --- | --- |
| One cluster with a bucket through 15 starts: crashes, an old disk with `--lost`, three restores of one backup, a growth, a lost majority, lost notes; and one new disk | It served and took a write each time. |
| A start with a frozen bucket | It answered after 11 s. |
| A rehearsal at other addresses in the same bucket, then restarts and a new disk | The real cluster served. |
| A restore that is taken back, with a bucket | [break-storage4-1](../bugs/break-storage4-1-restore-taken-back.md) |
| Images from before an earlier `--lost` | [break-storage4-2](../bugs/break-storage4-2-lost-given-twice.md) |
| A bucket that has lost a program and an input | The nodes were recovering until a `backup`. |
| A revoked volunteer, and the same backup restored twice | It stayed out. |

The same tester then fixed those two, and operator3-19 to 21. With those fixes the first row passed again. So did a restored cluster of three with two workers, through 24 faults:
kills and stops of all nodes, new disks, pauses and a frozen bucket. It kept all 593 confirmed batches, and no start was refused.

Not tried: a clock that is weeks ahead, five nodes beyond the script of break-storage3-3, Python after a move, and a hostile worker. By reading, a worker can put only a node's own signed mark in the file `doubt`.

One lead was only read. A node that is left from an earlier restore could tell a later restored cluster to stop, if its claims to the seats are the later ones, as with a clock that was ahead. [It does](../bugs/break-storage6-4-node-of-an-earlier-restore.md).
