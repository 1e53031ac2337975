# A job called `run` could pass for the folder of `run1` and `run2`

Ids: break-client-3
State: fixed
Found by: an independent tester of the fixes to the clients

## How it showed

The job wrote a forged folder for each other job, and `verify --output run` exited 0. So did a job `2026` among jobs `1` and `2`.

## Cause

The fix of security-4 exempted names that are the same once all digits are removed.

## Fix

Both names must have their numbers in the same places. The job's name may be longer than the other only by as many digits as counting the batch would add.
That left a job `2026` among `0001` to `0030`, which no rule for names can tell from an honest job `7` that writes a directory `1`. Only the reviewer knows whose output a path was meant to be.
So `verify` now prints what it found and exits 2 for such a folder or file, until `--allow` names the job that wrote it.

## Test

`TestOnlyAMemberOfASeriesMayHoldTheNameOfAnother`. Without the fix three pairs of names passed. The reproduction passes.

`TestAJobWithANumberDoesNotPassForTheFolderOfTheOthers` is for the second fix. Without it both paths passed.

## Cost

A few more jobs need their own receipt to be checked alone.

To check one numbered job against a batch's receipt needs `--allow JOB`, if it holds the number of another. The folder of all outputs and a job's own receipt need nothing new.

## Attempt to break it

An independent tester, on 4a34a63, read the fix and reran the reproduction, which passes. No new case was tried.

The second fix: an independent tester, on 8c6bdd8, checked a job `2026` as a folder, as a file, through a link, and from inside. Each was stopped. One directory further down it was not: [break-client2-5](break-client2-5-forged-folders-one-level-down.md).
