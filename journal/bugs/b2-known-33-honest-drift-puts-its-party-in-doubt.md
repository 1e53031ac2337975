# An honest drift has its worker's results recalled, and puts its party in doubt

Ids: b2-known-33
State: open; it costs runs, and gives no wrong result
Found by: the list of known bugs, on 88c8937c

## How it showed

A worker drifts after a run's first stretch. All its results are recalled, and its party is in doubt.

## Cause

Colluders can add in another order on purpose. Their trace is then an honest drifter's, byte for byte.

## Fix

None. No new attempt was built in this round.

## Test

`TestKnownBugAnHonestDriftPutsItsPartyInDoubt` in `internal/protocol/ledger` is expected to fail.

## Cost

None.

## What else was tried or weighed

[Two earlier attempts](protocol-6-left-open.md) spared such a worker. Each let a wrong output stay accepted.
