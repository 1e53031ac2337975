# A guess changed a path that all members name, and sent another directory's files

Ids: break-client4-1, a twin of break-client3-1
State: fixed in part
Found by: an independent tester of the fix of break-client3-1, on 7f5ba05d

## How it showed

`exec -- ./m '--in=../n1/{1..3}/r'` sent `../n2/2/r` and `../n3/3/r`, which no member read. So did `'n1/{1..3}/r'` inside the folder. `./m ../n1/grid '../d/{1..3}/r'` sent `../n2/grid` and `../n3/grid`.
They were listed among what is sent, and the outputs were right. ace4183 did the same.

## Cause

The fix of [break-client3-1](break-client3-1-guess-sent-a-directory.md) spared only the beginning of a varying argument that is a bare path, and only outside the folder.

## Fix

A guess changes nothing in a path that all members name: an argument that does not vary, or the directory with which a varying one begins, with or without `option=` before it. What is awaited in `--out` is guessed as before.

Nor is a guess made if a file that both members read, such as the executable or a namelist, spells out `grid_1` and not `grid_2`. If that was only an example, the other members fail by name,
and the cure of one of them guesses for the rest.

That left a name which the program puts together as it runs, or which has under five bytes or is only a number. One trial cannot tell that from `wind_1.nc`.
So the third fix gives the last member a trial too, before a guess sends any file. If that reads `grid_1`, and never asks for its own, no guess is made. Nothing of that trial goes into the program.

## What is left

A guess is still made if the last member's trial fails, would send too much, or does not get as far as the file, and a member in between need not read what the last one does.
Only a trial of every member to its end could tell, and that is the whole night's work. A guess is listed among what is sent, and `--hide` keeps it at home. `check/bugs/guess-sends-unread-file.sh` shows a last member that does not read the file.

## Test

Three more cases of the script `guessed_siblings`, which failed without the fix. The cases above now send no file of `n2` or `n3`.
The script `named_for_all` failed without the second rule, with `unexpected match for` and `grid_2`. The old script in check/bugs had that case, and now hides the name.
`TestAFileThatEveryMemberReadsIsNotTakenForTheFirstMembersOwn` fails without the third fix. That script now passes too, and is `check/bugs/fixed/guess-changes-path-that-all-read.sh`.

## Cost

If an argument that does not vary happens to name the first member's own file, the others need a cure. So they do if a file that all read names only that one.
An ensemble with guessed files has a second trial, which takes at most `--trial-time` again. If the last member reads the first one's file within that time, and its own only later, the others need a cure.

## Attempt to break it

An independent tester, on b7856093, compared 14 forms of arguments with ace4183: options, links, absolute paths, an empty argument, and constant paths. Every output was right, and no file of `n2` was sent.
It found [break-final2-1](break-final2-1-number-taken-for-a-path.md).

The second fix: an independent tester, on 6586a969, ran six members whose executable spells out the first member's file as an example, and which silently use a default if their file is missing.
The files lay in the folder, in directories of it and outside it, by relative and absolute paths, and some had 20 MB. In all seven cases each member read its own, as with 00d50ebd. Nothing was found.

The third fix: an independent tester, on 94cc51f5, ran nine members in three ways, with files in the folder and outside it, and three that read a pipe. Every output was as with 50c21cca.
If the last member reads the first one's file in place of its own, the others now need a cure, and so a second batch. The fixed script passed on 5c16ac23.
