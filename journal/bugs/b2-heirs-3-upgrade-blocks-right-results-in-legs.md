# After an upgrade, a recall blocked a right result in legs

Ids: b2-heirs-3
State: fixed
Found by: an independent test of heirs, finishes and legs, on 73c1dd27

## How it showed

A model with a file of mode 0755 ran in legs at 88c8937c. A recall after the upgrade left 12 of 14 legs blocked, with the night that was built on them.

## Cause

A freed start came back only under its old digest, and each leg had to end in its old state. A new release may pack or save a state in other bytes.

## Fix

A leg takes its start in whatever bytes the trusted replay before it gives (`RunSpec`). If the state differs, the later legs are replayed from it, and the last one's output decides (`astray.go`).

## Test

`TestAnOlderRunInLegsIsConfirmedByItsOutputThoughItsStatesHaveOtherBytes` in `internal/protocol/ledger`. The script that first showed the bug passes.

## Cost

A trusted replay of each later leg, one after the other. Three fields in a job's record, and two in an attempt's.

## What else was tried or weighed

We first blamed the packing alone. On real processes the first leg also ended in another state, so a field for the new pack would not have been enough.
Putting the new start in `Spec.Leg.Start` would void receipts, which are written again from that field.
A recall that began at a later leg was still blocked: see b2-astray-3.

## Attempt to break it

An independent tester: A recall that includes the first leg, and an audit, confirmed a run from 88c8937c, and forged older runs were blocked. A recall of later legs alone is still blocked, because their kept starts do not load (b2-astray-3).
