# Fixes that are built, and not in the product

Their commits are in the history. Apply them with `git cherry-pick`.

## Chains of nights

- 9c76a1d3 mends part of b2-chains-6b, but refuses some right jobs.
