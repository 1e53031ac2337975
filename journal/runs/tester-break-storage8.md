# An independent test of the fixes to restores, backups and the check of history

On d7e9bb40, ee0e61e6 and 311ccb0f, and on two states of that work shortly before ee0e61e6. Each fix's file in journal/bugs says what was tried. All runs were on real processes, with light load.

## Finds

- break-storage8-1: a rehearsal in a network of its own stopped the real cluster. Fixed, unless it also has a copy of the notes.
- break-storage8-2: after a restart, a restored cluster's marks no longer stopped old images. Fixed.
- break-storage8-3: a lost blob that could not be opened kept its node `recovering`. Fixed.
- break-storage8-4: leads6-3 still shows if a node moves back. Open.
- break-storage6-4 still shows if the node that is left cannot call the later cluster, now with right clocks too. Open, and nothing is lost.

## Leads that were not run

- Two whole majorities of unrelated restores that each reach the other, and the 10 s in which a stopped node still answers.
- An old majority that learns of a restore from the bucket alone, when the restored node that has the old notes does not lead.
- A restore from the folder that `init` wrote, after a move. Nodes no longer correct a token's address that they never had.
- A team's dashboard. One whose user can write nowhere remembers nothing, even while it runs.
