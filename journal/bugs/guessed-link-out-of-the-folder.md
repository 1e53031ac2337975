# A guessed link that leads out of the folder is a plain file in the job

Ids: guessed-link
State: open
Found by: an independent tester of the clients, [by reading](../runs/tester-clients2.md#leads-that-there-was-no-time-for)

## How it showed

`wind_1` is a plain file, and `wind_2` a link to `../archived`. Member 2 gets the right bytes, but `lstat` tells it that `wind_2` is no link, and it is accepted.

## Cause

A guessed file is given to the job, and a job's files cannot be links. For a link within the folder, the program holds the link and the job is given what it leads to. A job cannot be given a file outside its folder.

## Fix

To put the link and its file into the program was built and run. Member 2 then found a link. But with a file of 1,100 MiB, which runs today, `exec` refused: `takes its files past the 496 MiB that a program may have`.
Such links usually lead to an archive of large files, and all members' would share that limit. It was undone. To fail the job at `lstat` would turn away every model that calls `realpath` on its input.

A second attempt did so only for small files that the trial had not changed, and member 2 then found its link. But a job can change a file only in its folder, so that
[failed a member that updates its restart file](break-client8-1-linked-restart.md), which a trial need not show. It was undone too: a plain file with the right bytes is the lesser bug.

## Test

`check/bugs/guessed-file-is-a-link.sh` shows it, and is expected to fail. With `CONTROL=1` the link leads into the folder, and it passes.
`TestKnownBugAGuessedLinkOutOfTheFolderIsALinkInTheJob`, which was the second attempt's test, is expected to fail too.

## Cost

None.

## Attempt to break it

An independent tester broke the second attempt on 94cc51f5.
