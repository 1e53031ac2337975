# A folder that `exec` gave with `--file` hid the lab's folder of that name

Ids: clients-14
State: fixed
Found by: an independent tester of the clients

## How it showed

With `--file 'case{1..2}=made/{1..2}'`, member 2 was told that the lab's `case2/override` did not exist. Member 1 found its own.

## Cause

The program had no entry for `case2`, so the jail took it for a directory that the job had made.

## Fix

`exec` records what the lab has at the name of every directory that it gives. A job that asks for more there fails by name, and is cured.

That left a batch file's jobs, since `program add` cannot know which directories they will be given. It now keeps a checksum of each name below the folder, from the top down,
up to 65,536 (`home/below.go`). A job fails by name if it asks for one of those in a directory that it was given, or lists such a directory without having been given all its names.
Any other name there is missing, as at home. In a directory for which there was no room, every name that the job does not have fails it, unless it only creates that file.

## Test

`TestAGivenFolderDoesNotHideTheLabsOwn`. Without the fix the result lacked the lab's file. The reproduction passes.

`TestAFolderInABatchFileDoesNotHideTheLabsOwn` is for batch files. Without the second fix: `exited 0, not 3`.

## Cost

Such a member needs a cure.

`program add` reads the directories below its folder, and a program grows by up to 700 kB. Workers can test a guess at a name there, unless `--hide` withholds it.

## Attempt to break it

An independent tester, on 03a9e80, reran the reproduction, which passes, and showed that the bug remains for a batch file.

The second fix: an independent tester, on 8c6bdd8, gave jobs of a batch file a directory over the lab's, over a link to it, and four levels down beside a link that loops. Each failed by name when it asked for
the lab's other file, and a name that the lab lacks was missing. Nothing was found.
