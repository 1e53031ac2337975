# An upgrade left a refuted worker trusted, and its results unrecalled

Ids: b2-takers-2
State: fixed
Found by: an independent test of the rule for who took a root's steps, on 7144e851 and 4cc39a29

## How it showed

A trusted worker was refuted on 88c8937c, and the cluster was upgraded. `wait` exited 0 on its wrong output. The report asked for an audit, which that worker made itself, and then said `yes`.

## Cause

The conversion noted who had been found wrong, but did nothing about it. It also took that from `confirms_from`, which missed a node's own worker and a lie in a recall, and included workers that had been spared.

## Fix

The conversion reads the findings from the jobs (`trust.FoundWrong`). The last update of the upgrade gives each such worker a backlog, which begins at its latest run from before the finding. It also takes the worker's trust, unless that was given since.

## Test

`TestAnUpgradeRecallsTheResultsOfAMachineThatWasFoundWrong` in `internal/protocol/ledger` fails without the fix. `TestAnUpgradeLeavesAloneWhatAMachineHasRunSinceItsRepair` guards the other side.

## Cost

The upgrade reads every job once more. Each unchecked result of such a worker needs a trusted replay, or the operator's word if its inputs are gone. Where the earlier release did not note when a worker was found wrong, all its results up to the upgrade are recalled.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
