# Another lab's program of the same name breaks a repeated `program add` and `submit`

Ids: b2-fleets-5
State: fixed
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promises: P197, P194.
Trigger: a token with no lab adds `model`, and the lab `ice` has a `model` too. An unchanged `program add` makes a new version, and the same `submit` is refused.
Cause: `orLatest` (cmd/twinstep/internal/capture/recipe.go:75) stops at the first program with that short name, which is `ice:model`.
Repeats: 3 of 3. With another name it passes.

## Fix

It compares full names, with the lab of the caller's token.

## Test

`TestScripts/added_again` in `cmd/twinstep` failed first. It repeats the commands with a lab's token and with none. The find's script passes.

## Cost

One more call in `program add`.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
