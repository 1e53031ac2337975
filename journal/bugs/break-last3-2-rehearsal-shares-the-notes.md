# A rehearsal on a node's machine writes notes that the real node reads

Ids: break-last3-2
State: fixed
Found by: an independent tester, who tried to break the fix of break-last2-1, on 0ad66644

## How it showed

A backup was restored for a rehearsal as recovery.md advises, with a copy of the configuration without the notes, and at another address. It ran on the machine of the real lone node, as the same user,
and confirmed a batch. At its next start the real node refused its right disk. That showed in two settings, with the data on a disk:

- The user's state folder is on a tmpfs. It showed in 3 runs of 3, and not on the commit before 6cbce3bc, so **the fix of break-last2-1 caused it**.
- The rehearsal's copy of the configuration is on a tmpfs, as `/tmp` often is. It showed in 2 runs of 2, and on the commit before too, but not on ace4183. By reading, the fix of break-storage3-2 caused it.

`--lost 1`, which the node advises, made it serve. But in the first setting, a token that had been revoked only in the rehearsal was then revoked in the real cluster too, in 3 runs of 3.
With no tmpfs, the node served, and the token stayed active.

## Cause

The files are named by the node's number and the cluster's pin, which a rehearsal shares. A node reads them in the state folder too, and takes the newest.
A rehearsal used to write only beside its own configuration. Now it also writes to a state folder that is in memory, and writes there first if its configuration is in memory.
By reading, the real node is spared if it writes a note after the rehearsal's last, but its list of revoked tokens stays hidden until that changes.

## Fix

In the state folder, a file's name now has a digest of the node's address. A node takes no token from another address's files, and no note of another history. That is part of [one new rule for all the notes](../joining-notes.md).

## Test

`TestARehearsalThatWritesInTheNodesStateFolderChangesNothingForTheNode`. Without the fix, the real node never serves. The tester's script passes in both settings.

## Cost

See [the rule](../joining-notes.md#cost).

## Attempt to break it

An independent tester read the rule, and reran the script on 196fde08 with the fix of operator3-19. It passes. No other clock or set of folders was tried. [Their restores and restarts](../runs/tester-break-storage4.md) found one fault, with a bucket.
