# Another lab's program of the same name breaks a repeated `program add` and `submit`

Ids: b2-fleets-5
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P197, P194.
Trigger: a token with no lab adds `model`, and the lab `ice` has a `model` too. An unchanged `program add` makes a new version, and the same `submit` is refused.
Cause: `orLatest` (cmd/twinstep/internal/capture/recipe.go:75) stops at the first program with that short name, which is `ice:model`.
Repeats: 3 of 3. With another name it passes.
A fix that nobody has built: compare full names.

## Test

`check/bugs/open/fleets/5-another-labs-program-makes-a-new-version.sh` is expected to fail.
