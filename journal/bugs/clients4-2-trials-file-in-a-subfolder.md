# A job that lacked the trial's `--file` ran on defaults, if that file was in a subfolder

Ids: clients4-2, a twin of clients-10
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

The trial of `program add` was given `input/params`, alone or in its directory. A job with no files, and one with only `input/seed`, were told that it is missing, and were accepted with the model's defaults.

## Cause

The program noted only the top name of each `--file`. The first job's way ended at `input`, which was not noted, and the second job's own `input` covered the one name that was.

## Fix

It notes every name that the trial was given, and each directory above those that the lab lacks, also by its path behind the lab's links. Python's `__pycache__` is left out.

## Test

The third to fifth cases of `TestAJobIsNotToldThatAFileIsMissingWhichItsTrialOrTheLabHadInASubfolder` fail without the fix. The tester's script passes, and is `check/bugs/fixed/job-lacks-trials-file.sh`.

## Cost

As at the top of the folder, a job that is meant to go without such a file needs a program whose trial went without it too. So does one that makes that directory itself.
The program has a checksum for each such name. Add such a program again.

## Attempt to break it

An independent tester, on ecb9f614, reran the script and the 24 cases of [clients4-1](clients4-1-labs-directory-seemed-empty.md). Two jobs that 50c21cca had told that a file is missing now fail by name, one of them behind a link in the given directory.
Two that worked there now fail by name too, as the cost says. Each made a directory that only its trial had been given: `run`, after `--file run/restart`, and `in/out`. Nothing else changed.
