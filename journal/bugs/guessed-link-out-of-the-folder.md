# A guessed link that leads out of the folder is a plain file in the job

Ids: guessed-link
State: fixed, but for large files and those that the model changes
Found by: an independent tester of the clients, [by reading](../runs/tester-clients2.md#leads-that-there-was-no-time-for)

## How it showed

`wind_1` is a plain file, and `wind_2` a link to `../archived`. Member 2 gets the right bytes, but `lstat` tells it that `wind_2` is no link, and it is accepted.

## Cause

A guessed file is given to the job, and a job's files cannot be links. For a link within the folder, the program holds the link and the job is given what it leads to. A job cannot be given a file outside its folder.

## Fix

The link and its file go into the program, if the file has at most 16 MiB, all such files have at most 64 MiB, and the trial has not changed the first member's.

## What is left

Any other is still a plain file in the job, with the right bytes. A job can change a file only in its folder, so a link would fail a model that updates its restart file.

To put every such link and file into the program was built and run first. Member 2 then found a link. But with a file of 1,100 MiB, which runs today, `exec` refused: `takes its files past the 496 MiB that a program may have`.
Such links usually lead to an archive of large files, and all members' would share that limit. It was undone. To fail the job at `lstat` would turn away every model that calls `realpath` on its input.

## Test

`TestAGuessedLinkOutOfTheFolderIsALinkInTheJob` fails without the fix. The first script passes, and is `check/bugs/fixed/guessed-link.sh`.
`check/bugs/guessed-link.sh` now has a file of 20 MiB. It is expected to fail. With `CONTROL=1` the link leads into the folder, and it passes.

## Cost

Every worker gets those files, and an alarm on one that is an earlier output reaches every member, as for any file outside the folder.

## Attempt to break it

Not yet made.
