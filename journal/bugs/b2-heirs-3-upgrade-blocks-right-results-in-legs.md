# After an upgrade, a recall blocks a right result in legs

Ids: b2-heirs-3
State: open
Found by: an independent test of heirs, finishes and legs, on 73c1dd27

## How it showed

A model with a file of mode 0755 ran in legs at 88c8937c. A recall after the upgrade left 12 of 14 legs blocked, with the night that was built on them.

## Cause

A freed start comes back only under its old pack's digest, and this version packs an executable file in other bytes (`answeredOlder`).

## Fix

None yet, for lack of time. The next leg's record needs a field for the new pack, which its task, parking and the freeing of starts would read.

## Test

`check/bugs/open/heirs/3-upgrade-blocks-right-results-in-legs.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Putting the new pack in `Spec.Leg.Start` was weighed, and not built. Statements are written again from that field, so it would void receipts.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
