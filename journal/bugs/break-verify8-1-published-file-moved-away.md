# `verify --program` passed an output for which a published file had been moved away

Ids: break-verify8-1, a twin of clients3-21
State: fixed in part
Found by: an independent tester of the fixes to `verify`

## How it showed

The published files give 3.1. The lab moved `feedback.txt` to `pub/feedback.txt`, where the model does not look, and got 3. A reviewer who checked `pub/m` and `pub/feedback.txt` got exit 0, on ecb9f614 as at 50c21cca.
So did one inside `pub`, if the lab called its executable `pub/m`, or sent the file under the reviewer's whole path.

## Cause

A reviewer's file had several own names at once: its whole path, that from the current directory, and that from the executable's folder. Any of them accounted for it.

## Fix

A file in the folder in which the reviewer's executable has the jobs' name has only its name from there.

## What is left

`verify` asks that each of the jobs' files is the reviewer's. Of the reviewer's, it only asks that some job had it under some name, which it prints. So a file that was moved into a directory that the reviewer allows still passes.
By the same rule, so does a lab that moves *all* the files and the executable into `pub`, or, which was not run, a file that only another job of the batch had.
To refuse a file that no job had under its own name was not built. The script `reviewer` and the project's own checker rely on `--allow` for such a file. `--file NAME=PATH` does refuse it.

## Test

`check/bugs/fixed/verify-file-moved-to-like-name.sh` shows all three without the fix. The script `reviewer` has the first, as `moved.receipt`. `check/bugs/verify-file-moved-to-allowed-directory.sh` is expected to fail.

## Cost

A reviewer who has put the executable above a file that the jobs had by its whole path gets exit 2, until they give that name.

## Attempt to break it

An independent tester, on 7528288e, reran the script, which passes. An honest reviewer passes from inside the folder, through a link to it, and with the executable in a folder of its own.
One whose executable is above the files, which the jobs had beside it, gets exit 2 and is told to give their names. A second copy of the executable in `pub` does not help the lab.
But the fix does nothing [if the lab gives the executable another name](break-last10-1-renamed-executable.md). A lab that moves all the files and the executable into `pub` does pass, as foreseen above.
