# A rehearsal that shares the real node's state folder stops the real cluster

Ids: break-storage9-2, a twin of break-storage8-1
State: fixed, since [a restore says what it is](../restore-says-what-it-is.md). What follows describes f12b5150.
Found by: an independent tester of the fixes to restores and notes

## How it showed

A node's configuration was read-only, so its notes were in its user's state folder. That user rehearsed a restore on the same machine, at the real address in a network of its own, with a copy of the files and no notes.
After one write there, their next call stopped the real node. It did not with another `XDG_STATE_HOME`, or on 50c21cca. Nothing is lost, and the node's message names the cure, which is `--lost`.

## Cause

[A node's notes](break-storage8-1-rehearsal-in-its-own-network.md) are its proof that a restore is real. It reads those in the state folder too, where only the address tells two nodes apart.

## Fix

None was built. To ignore that folder would take the proof from a real restore whose notes have moved. To undo the marks of [operator3-19](operator3-19-image-from-before-a-restore.md) would bring back lost writes, which is worse.
The documents now tell such a rehearsal to use another state folder.

## Test

`check/bugs/rehearsal-reads-real-notes.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
