# An old image and a new machine served with no witness

Ids: b2-rollbacks-1
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

Node 3 was stopped while a token was revoked. Machine 1 went back to an image, and machine 2 was replaced. With no bucket, worker or operator, the revoked token read and wrote.

## Cause

A majority of machines that are no images opened the cluster, and an empty disk counted as one. But it knows nothing of what the sealed node has missed.

## Fix

The majority must be all sealed, or all unused, as after a restore. A node that began empty also seals its notes only if such a majority exists or a peer serves. Otherwise its next restart would have opened the cluster.

## Test

`TestANewMachineDoesNotSpeakForAnImageAndANodeThatLagged` in `cmd/twinstep` fails without the fix. The tester's script passes.

## Cost

A start of all nodes in which one has booted and one is new now waits for a worker or an operator.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
