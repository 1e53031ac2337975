# After one member fails in `submit --out mon`, `exec --after mon` finds no member at all

Ids: b2-stages-8
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (a sound chain stops), and a regression. A failed member should only be left out. The new folder stays `mon.incomplete-twinstep-…`, which is meant, and one line says so. But `submit` then prints "Saved 2 outputs in ../mon.", which is false, and `exec` says "../mon has a folder for none of the members", with no cure.

## Cause

Show/results.go:101 gets the final name, and `inherit` (ensemble/after.go) does not look for the incomplete folder. lab-16b's test misses it, since it makes the folder first.

## Fix

`submit` names the true folder, and `exec` names the command that gives it its final name.

## Test

`TestExecSaysHowToGoOnFromABatchThatIsNotWhole`, in `cmd/twinstep`, failed without the change.

## Cost

The chain needs that one command, since a new folder must not look whole.

## What else was tried or weighed

Nothing.
