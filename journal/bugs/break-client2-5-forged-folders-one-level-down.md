# A job could hold the forged outputs of the others one directory further down

Ids: break-client2-5
State: fixed
Found by: an independent tester of the fixes to the lab's commands, on 8c6bdd8

## How it showed

The job `2026` wrote `members/0001/r`. `verify --output` took that file without the question that it asks about `2026/0001/r`.

## Cause

The second fix of break-client-3 looked only at the top of the job's folder.

## Fix

It looks at every depth, for a folder and for a single file.

## Test

`TestAJobWithANumberDoesNotPassForTheFolderOfTheOthers` has the case.

## Cost

A few more jobs need `--allow JOB` to be checked alone against a batch's receipt.

## Attempt to break it

An independent tester, on 68ac7950, had a job on a cluster forge `x/y/0001/r`, and gave `verify --output` each folder on the way and the file. None passed. The folder of all outputs and the honest jobs did,
except one with a file `log/0001`, which needs `--allow`, as the cost says. Nothing was found.
