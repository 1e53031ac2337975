# With `sweep --after`, new forcing was missing if last night had removed its directory

Ids: b2-plain-10
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

A model read `in/forcing`, and ended with `rm -r in`. The lab wrote new forcing over the old, and added the program again. Tuesday's jobs found no `in`, took a default, and exited 0.

## Cause

The jail removed the directory again if its time was the same. A write to a file in it does not change that time.

## Fix

A directory is not removed again if the lab has made anything below it again, as in `exec`. Its other files stay removed, since each has its own line.

A relative gave a wrong answer too: last night's link hid a new program's real file of that name. Now a link's line says what the lab had there. If that was nothing, and tonight's program has a file
or directory, the link gives way. If it was a file, or a directory with one, that the program now sends with another time or size, the job fails and says what to type. `exec` decides as before.

One relative stayed open, and was no wrong answer. If last night has changed a file that `--keep` left out, a job that reads a new program's file of that name fails by name.

That was closed later: a file that `submit` states as edited takes the place of one that no output has, as in `exec`.

## Test

`TestASweepHasANewFileInADirectoryThatLastNightHasRemoved`, `TestASweepHasANewFileWhereLastNightHasLeftALink` and `TestASweepFailsIfALinkWouldHideAnEdit` in `cmd/twinstep` failed first.
`TestASweepHasTheLabsEditOfAFileThatKeepHasLeftOut`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

A mere `touch` of a file that a link has replaced fails the jobs of a sweep with the new program. A link still wins over a name at which tonight's trial has not looked, and over the lab's own link.

## What else was tried or weighed

`sweep` could have read the record, but it looks only at the first member, and a batch file that is written by hand passes it by.
To let an edit win over the link would silently put a member back to the lab's first restart after a fresh checkout.
The first attempt took any change below a replaced directory for an edit, so the cure that it named for keeping the link failed too. Nothing was built for the file that `--keep` left out.

## Attempt to break it

An independent tester: Its script passes. Removed, moved and remade directories with links, empty directories, given files and hidden parts were right over three nights. One night with --hide forgets a removal, as it did before (b2-lists-3).

An independent tester: Its script passes, and links in the place of files and directories were right in mixed chains of exec and sweep. After a night with --hide, the lab's unchanged first restart silently replaces the link, which was right before (b2-links-1).
