# Deleting a night that had been tidied runs a finished night again in full

Ids: b2-last-2
State: open
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: waste. Regression against 88c8937c: **yes**.
Trigger: the lab deletes night 1's history before night 3. It later deletes all of `n1`, and repeats night 3. It is told that "the command or the cluster has changed".
Cause and fix: those of last-1.
Repeats: 3 of 3. The control and 88c8937c run nothing.

## Test

`check/bugs/open/last/2-deleting-a-tidied-night-reruns-a-finished-one.sh` is expected to fail.
