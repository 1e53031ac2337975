# An election could fail two tests of proposals

Ids: b2-flaky-40
State: fixed
Found by: loops of the log's tests, on an overloaded machine and with the process paused at random

## How it showed

`TestAnUrgentProposalDoesNotWaitForTheCommitGap` and `TestEntriesThatAreProposedTogetherAreAppliedInOrderAndOutliveACrash` failed with "the write may or may not have been committed".

## Cause

The tests were wrong, and the log right. Each proposes once through every node and requires success. Their cluster holds an election after 400 ms of silence, so any pause of that length could depose the leader in mid-proposal.

## Fix

Both start the cluster that has no timeouts, as the tests of elections do. The second restarts its nodes with the product's timeouts. They assert what they did.

## Test

The tests themselves. With the process stopped for 0.6 s after each 0.15 s, they failed 16 times in 112 runs before, and never in 118 after.

## Cost

None.

## What else was tried or weighed

Proposing again would be weaker: the second test reads what the entry before its last had written, and a repeat would hide a lost one.

Under the race detector, with a twentieth or so of the processor time that it wants, ten more tests of this package waited a minute in vain. Their clusters kept electing, or had not caught up. That is not mended. CI runs this package by itself under the detector.
