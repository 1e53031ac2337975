# An unrelated library had `exec` run everything again

Ids: b3-chains-3
State: fixed
Found by: an earlier study of how labs run ensembles

## How it showed

After `apt install`, the repeat of a finished `exec` said that `/etc/ld.so.cache` had changed, and computed all members again.

## Cause

Every dynamic program reads that file, and the memo had its digest.

## Fix

The memo has what the cache says of each library name that the program knows of. A job that looks a name up goes on to ask for a path with that name, found or not, and fails if the program has no answer.
The whole file still counts if the program has `ldconfig`, has listed `/usr/lib`, or if the cache has an older layout.

## Test

`TestOnlyALibraryThatAJobLooksUpMakesARepeatRunAgain`, in `cmd/twinstep`, failed on 810e1c4c. It also installs a library that the job had missed, and requires a new run.

## Cost

A model that reads the cache as data keeps its old output.

## What else was tried or weighed

To ignore the file would keep the output of a job that had missed an optional library.
