# Files were said to be missing in a directory that the lab cannot list

Ids: clients4-7
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

The folder had a colleague's `shared/`, with the mode 711. Member 2 opened a file in it that the trial had not, was told that it is missing, and was accepted.

## Cause

An error in listing a directory was taken for an empty list.

## Fix

The tree now says that such a directory of the folder, or the lab's home, is unlisted. A job that asks for a new name in it fails by name, and `exec` then tries it at home. `EIO` or `ESTALE` for one path stops the trial, and no longer counts as missing. Those two errors and the home were not run.

## Test

`TestNothingIsTakenForMissingInADirectoryThatCouldNotBeListed` failed in both its cases without the fix. The tester's script passes, and is `check/bugs/fixed/unlistable-directory.sh`.

## Cost

Each new name in such a directory needs a trial, even if it is missing.

## Attempt to break it

An independent tester, on 94cc51f5, ran `exec` as a user who could not list directories of the modes 711, 700 and 733, nor the home. Reads, writes and questions in the first three had the native answers, and members that listed one failed.
Three members that used the home failed, and `exec` did not cure that. At 50c21cca, two of them had wrong answers. `EIO` and `ESTALE` were not run.
