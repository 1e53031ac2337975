# Fixes that are built, and not in the product

Their commits are in the history. Apply them with `git cherry-pick`.

## Restores, tokens and receipts: 87baca82 and its parent

These mend b2-copies-3, b2-copies-4, b2-last-3, b2-guards-4, b2-restores-4 and b2-restores-5, and parts of b2-restores-8, b2-known-26 and b2-rollbacks-6. They have each bug's journal file.
The finds' scripts pass. But CI has not run on them, nobody has tried to break them, and one changes what workers sign. Two need a second look:

- The fix of b2-last-3 lets the clock decide that a ledger is current, for one start.
- With the fix of b2-known-26, `verify --program` needs a new `--allow` after a checkout.

## Chains of nights

- 9c76a1d3 mends part of b2-chains-6b, but refuses some right jobs.
