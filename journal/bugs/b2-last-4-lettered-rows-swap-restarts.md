# Rows that are lettered by their place go on from each other's restarts

Ids: b2-last-4
State: open
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: wrong. Regression against 88c8937c: no, it does the same. The fix of again-2 (c3906af8) opens it again, by reading. Promise: docs/nights.md (a moved row is refused).
Trigger: the columns are `panel,site`, with the panels a, b, c. Tonight's sites are in another order. Lima goes on from Oslo's files, with exit 0. With r1, r2, r3 it is refused.
Cause: `hasLabels` (cmd/twinstep/internal/ensemble/rows.go) takes the letters for identities.
Repeats: 3 of 3.
A fix that nobody has built: let labels settle no tie if another column of distinct words has only been permuted.

## Test

`check/bugs/open/last/4-lettered-rows-swap-restarts.sh` is expected to fail.
