# No member is cured if `--out` lies inside a folder that `--file` gives

Ids: break-client-6
State: fixed
Found by: an independent tester of the fixes to the clients

## How it showed

`exec --out case/runs --file case` exits 3 if a member needs a cure, and says that `case` has changed. No wrong output is handed over.

## Cause

The first batch's outputs do change `case`, and since the fix of client-1 all members must be given the same.

## Fix

If `--out` was not there when the command began, it is left out of every directory that the jobs are given, in all batches. If it was there, the lab may mean to continue from it, so it is given as before.
A cure then still exits 3 if the first batch has changed the folder, which is right, since the members would not all get the same.

## Test

`TestOutputsInsideAGivenFolderDoNotPreventACure`. Without the fix: `exited 3, not 0`. It also checks that the cured member does not see another's output.

## Cost

None. Go has `File.Without`.

## Attempt to break it

An independent tester, on 8c6bdd8, had a member cured with `--out case/runs` and `--out case/a/runs`. Neither member saw an output. The same command again is given those outputs, and its cure exits 3, as is said above.
