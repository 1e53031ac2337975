# A late true root was ignored, though a trusted worker had confirmed a lie

Ids: b2-known-14
State: fixed for a root that arrives. A worker that never sends one leaves nothing to go by
Found by: an independent reading of the known bugs, on 88c8937c

## How it showed

A cheat committed a false root, and its honest checker was cut off. A faulty trusted worker stood in, and came to the same false root.
The checker came back with the true one. That was thrown away, and the wrong output passed.

## Cause

A node passed on only the roots of attempts that were still running.

## Fix

A worker's record lists the runs that the cluster has closed, until it commits a later one. A root of such a run is logged.
If it differs from that of the trusted run which stood in, that run is no longer trusted in this job (`late.go`). The late worker then owes its root again, and an accepted job is recalled.
If the trusted run was only a finish, the job gets a whole replay.

## Test

`TestALateTrueRootUndoesWhatABadTrustedWorkerConfirmed` was the expected failure. `late_test.go` has the other orders of events, and `TestTheRootOfAClosedRunIsPassedOnOnce` the node's part.
On real processes, a checker was cut off while a trusted worker repeated a colluder's lie. The result was accepted, and got its alarm once the link was back.

## Cost

A cheat that stalls and then sends a false root costs its job one more replay, once, and holds an accepted output meanwhile. A worker's record grows by up to 256 short entries.

## What else was tried or weighed

In the first form, the replay that had lost its trust still vouched, and so kept a second one from the job. The simulator found that hang in 2 nights of 1,000.
A plain audit would do nothing, since the job has had its replay, and the same machine would make the next.
The late root cannot count as a commitment: its worker has seen how the job ended, and is told to let its trace go.

## Attempt to break it

An independent tester: With a checker cut off on real processes, a late true root brought the alarm whenever a sound trusted worker existed, and a late false root cost one replay. If the faulty trusted worker is the only one, it confirms its own lie (b2-astray-4).
