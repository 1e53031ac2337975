# The last step of "A node that waits" took the cluster down again

Ids: b2-operator-7
State: open; only the procedure is mended
Found by: an independent test of the operator's tools, on 88c8937c

## How it showed

Node 3 had no machine, and node 2 was started by hand with `--lost 3`. The manual then said to go back to the service. Node 2 waited for node 3 again, and nothing was served.

## Cause

Going back is one more restart while a node is down, and `--lost` holds for one start.

## Fix

The step is gone from the procedure: the manual now says to go back only once all three nodes run. The code is as it was, so any restart of node 2 needs `--lost 3` until then.
A [sealed note](../no-timer-says-current.md) does not let the node pass the vote gate by itself, since a note lags behind the node's votes.

## Test

The tester's script passes, but only because that sentence has changed. `TestARestartWaitsForADeadNodeUntilItIsDeclaredLost` in `cmd/twinstep` shows the wait.

## Cost

The node runs outside its service until the third is back.

## Attempt to break it

An independent tester: We read the new procedure, and did not run it. The code is unchanged, and the original script now passes on the manual's wording alone, as the journal says.
