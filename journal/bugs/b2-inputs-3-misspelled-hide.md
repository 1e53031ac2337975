# A misspelled `--hide` showed nowhere

Ids: b2-inputs-3
State: fixed
Found by: an independent attempt to break the fixes of submissions, privacy and tables, on 7144e851

## How it showed

`--hide obs_7.csv` let `obs_07.csv` go. The list of what is sent had folded that name away.

## Cause

We had argued that the list would show it, and that a refusal would break scripts.

## Fix

A `--hide` that names nothing is refused. `--hide-if-there` is for a file that only some nights have, as `--keep-if-there` is.

## Test

`private.txtar` in `cmd/twinstep` has the case, and failed first.

## Cost

A new flag, which such a script must use. Nothing else tells it from a misspelling.

## Attempt to break it

An independent tester: Its script was run again, and passes. The --hide that exec advises for a lost file of an older night is now refused (b2-again-10).
