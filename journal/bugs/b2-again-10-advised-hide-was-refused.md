# The `--hide` that `exec` advised was refused

Ids: b2-again-10
State: fixed
Found by: an independent test of the fixes for chains, inputs and downloads, on 39b84d5f

## How it showed

An older night's folder was gone. The advice to add `--hide grid` led to "grid names nothing".

## Cause

`--hide` had come to refuse a name that the lab's folder lacks.

## Fix

The advice is `--hide-if-there`.

## Test

`TestTheAdviceToGoOnWithoutAnOlderNightsFileWorks`, in `cmd/twinstep`, failed without the fix.

## Cost

None.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
