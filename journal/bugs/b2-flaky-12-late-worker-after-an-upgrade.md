# A test kept a worker away, and then required that nobody suspect it

Ids: b2-flaky-12
State: fixed
Found by: a run of CI under the race detector, at a load of over 100

## How it showed

`TestWhatEachReleaseStoredOpensWhole` failed on the newest sample: worker n had a suspicion of 0.593, and must have none.

## Cause

From the log: the node ran for 43 s before the script started n, since the comparison of all stored records came first. The sample has an open dispute of n's, and an answer is due in 30 s.
So the product did what it says of an absent worker. Older samples cannot show it, because an upgrade ends their disputes.

## Fix

The script starts n with the node. Every check is as it was, and the records are now compared while a worker is connected.

## Test

The script itself. The failure was not reproduced.

## Cost

None.

## What else was tried or weighed

- The first guess was the second for which the detector sleeps at each exit. The scripts turn that off already.
- Longer timeouts for that node. The batch with the mute worker needs them to run out.
