# A directory that was taken under another name hid the lab's files there

Ids: b2-plain-12
State: fixed in part
Found by: a lead of an independent test of plain use after an upgrade from 88c8937c

## How it showed

With `--take in=out`, in `sweep` and in `exec`, a job found neither the lab's `in/grid` nor its `in/mask`, took defaults, and exited 0.
Last night had linked `out/grid` to `../in/grid`, and had removed `out/mask`, which had the time of `in/mask`.

## Cause

The lines of the record were renamed with the files. The link became a loop, and the removal was of another file.

## Fix

Removals and modes of the lab's files do not go with a new name. A relative link to its own new name gives way to what it led to: the lab's file, or what the record has there.
If that is a file which the job was not given, it fails when it reads it.

Such a link with a whole path always fails when it is read, though the lab's file may be the right one. That is open, and no wrong answer.
A file of `out` that `--keep` left out still fails the job that reads it as one of `in`. That is right, since the lab's is not the file that was taken.

## Test

`TestADirectoryThatIsTakenUnderAnotherNameHidesNoneOfTheLabsFiles` and `TestATakenLinkToItsOwnNewNameNeverStandsForAnotherFile` in `cmd/twinstep` failed first.
`check/bugs/open/folders/16-taken-link-with-a-whole-path.sh` is expected to fail.

## Cost

A link that a job has made to its own whole path is, the next night, a file that cannot be read.

## What else was tried or weighed

To drop every such link would give the lab's file in the place of an older night's, with no error. The code that renames a record does not know the folder's path, so it cannot settle a whole path.

## Attempt to break it

An independent tester: Renamed takes with links to the lab's file, and to an older night's file or directory, were right over four to six nights. A link to a link silently gives the lab's first file, where the job failed before (b2-links-3).
