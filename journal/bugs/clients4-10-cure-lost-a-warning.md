# A cure let a member leave its result in `/tmp` with no warning

Ids: clients4-10, a twin of known-17
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

Member 3 wrote its result to `/tmp`, and member 2 needed another file. Both failed and were cured. Member 3 was then accepted without its result, and nothing warned.

## Cause

A job may leave data in `/tmp` if any trial did, but the warning came only from the last trial.

## Fix

It comes from all of them, so the lab is told as it is when the first trial leaves such a file.

## Test

`TestACureWarnsOfWhatAnyOfItsTrialsLeavesInTmp` fails without the fix. The tester's script passes, and is `check/bugs/fixed/result-left-in-tmp.sh`.

## Cost

None.

## Attempt to break it

An independent tester read the change, and reran the script on 94cc51f5, which passed. No other case was run.
