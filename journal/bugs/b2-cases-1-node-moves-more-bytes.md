# With a bucket, a node moves about 100 MB more than it did

Ids: b2-cases-1
State: open
Found by: a rerun of an older check, on 55094c11

## How it showed

60 jobs share an input of 100 MB, and workers and the lab move 2,900 MB. The node should read and write under a tenth of that.
It moved 218 MB at 88c8937c, 319 MB at aa810495, 321 MB at ccaf6be9, and 319, 324 and 428 MB on later commits. Every output that the check compared was right.

## Cause

Not known. It came before aa810495. The difference is the size of the input, so that may be read once more.

## What was tried

Nothing. We first put the failure down to load (K66), which was wrong. No test of the project shows it.
