# A node converts its disk alone, if the new release starts while the old process is still ending

Ids: b2-moves-8
State: open
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

A script sent SIGTERM to node 1 and started the new release without waiting. Node 1 converted its disk while the others ran 88c8937c, which then refused that directory. 88c8937c does the same to 93e004dd.

## Cause

`PeekIdentity` gives the zero identity while another process has the lock, and `awaitUpgrade` takes that for an empty disk. A moment later `Open` gets the lock.

## Fix

None yet.

## Test

`TestKnownBugAnUpgradeTakesADiskThatIsStillInUseForAnEmptyOne` in `internal/storage/replica`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

A check of the lock before the look made that test pass, and was taken out. It would also refuse every plain restart in that moment, which works today, and would give a second process on one directory a less clear error.
A better fix has `Open` refuse to convert a cluster's disk unless `awaitUpgrade` has seen it.
