# A link that is kept without its target is a plain file in the next night

Ids: b2-folders-3
State: fixed
Found by: an independent attempt to break the fixes of nights, on f095d7c4

## How it showed

The model left `restart` as a link to `restart.N`, and went by that name. With `--keep restart`, night 2 found no link, began at day 1, and exited 0.

## Cause

The record left such a link out, because only its copy had the contents (`settleLinks` in `kernel/link.go`).

## Fix

The record keeps the link, and has a line `original` for each file that only a copy holds. The next job gets that file back from the copy, under `exec` and `sweep` alike, and so does the run outside. Later nights find it in the saved copy. Links to directories work too.

The copy stays a plain one if the lab has edited it, or if `--take` gives it without its target, or gives the folder another name. A given file of the link's name overrules both.

## Test

The tests in `cmd/twinstep/keptlink_linux_test.go`. Those of a link to a file and to a directory failed without the fix. The tester's script now passes.

## Cost

Such an output has a `.twinstep-folder` with more lines. A file that is given below such a link is refused with its cure, as below any other link.

## What else was tried or weighed

On paper: to keep the target too would double the output, and bring back a name that the lab had left out. To refuse would stop the many models that only read through the link.

## Attempt to break it

An independent tester: Ran eleven models with kept links for four nights, beside 88c8937c. Chains of links, absolute links and links to directories work. A model that clears the link's target before it reads now starts cold in silence, and one that makes its directory fails: b2-lasts-1.
