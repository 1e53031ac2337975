# `measure/accept` failed on every workload that has a verdict

Ids: measure-1
State: fixed
Found by: a developer, on running `measure/accept smoke` at ace4183

## How it showed

The batch ended, and two minutes later the script failed with "still no success from `checkpoint`".

## Cause

Our fix of security-4 made `verify` need `--ca`. The script was changed to ask the cluster for that value when it verifies evidence. But it stops the cluster
first, to show that evidence is verified offline. Nothing in CI ran the script, and the runs that we made by hand had no verdict.

## Fix

The script asks when the cluster starts.

## Test

CI now runs `measure/accept smoke`. It failed as above before the fix.

## Cost

None to the system. CI takes a few seconds longer.

## Attempt to break it

An independent tester, on 8c6bdd84, ran `measure/accept smoke`. It passed, with 22 faults. Nothing was found.
