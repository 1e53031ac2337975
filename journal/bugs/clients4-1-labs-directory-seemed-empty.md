# After `program add --file data/X`, jobs were told that the lab's `data` is empty

Ids: clients4-1, a twin of clients-14
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

The trial was given `data/restart`, and opened nothing in `data`. A job that opened the lab's `data/obs` was told that it is missing, and was accepted without its observations.

## Cause

To note the trial's own files gave `data` an entry, after the names in each directory with an entry had been noted. Any other name in such a directory is taken for missing.

## Fix

Those names are noted last. The job now fails by name.

## Test

The first two cases of `TestAJobIsNotToldThatAFileIsMissingWhichItsTrialOrTheLabHadInASubfolder` fail without the fix. The tester's script passes, and is `check/bugs/fixed/trial-given-unopened-file.sh`.

## Cost

None. Add such a program again.

## Attempt to break it

An independent tester, on ecb9f614, reran the script, and compared 24 pairs of a trial's and a job's files with 50c21cca. They had nested and linked folders, a link out of the folder, and jobs that read, list, write and rename. No job was told that the lab's file is missing.
