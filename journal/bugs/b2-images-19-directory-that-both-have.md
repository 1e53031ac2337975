# A directory that an image has too lacked the lab's files

Ids: b2-images-19
State: fixed in part
Found by: a test of what an earlier fix had left open

## How it showed

A listing had none of them. A repeat also kept an output after the lab had made the file that its job had missed there.

## Cause

A listing was the image's alone, and jobs did not report the names that they missed there.

## Fix

A trial that lists such a directory is refused, until the lab's names are included or hidden. Jobs report what they miss there, and a repeat weighs a new name as it does one in `/tmp`.
A job that lists one which no trial has listed fails by name, and `exec` then tries that member. Workers get only a checksum of the directory for that.

## Test

`TestAListingOfADirectoryThatAnImageHasTooLacksNoFileOfTheLabs` and `TestARepeatFindsTheLabsNewFileInADirectoryThatAnImageHasToo`, in `cmd/twinstep`. Their cases were expected failures before.
The first also has a listing by a later member, for which `exec` had exited 0.

## Cost

A listing still has only the image's names if it is of the home or of a directory above the folder.
A job that lists such a directory and ignores the lab's names now needs `--hide` or `--include`, as a trial does.

## What else was tried or weighed

To put the lab's names in every listing would send workers names that nobody has included.

## Attempt to break it

An independent tester: A listing of / still passes. One of /opt, which both have, is now refused with the cure.

An independent tester: Later members' listings were refused with the cure, or were right with --include and --hide. A repeat still keeps a listing after the lab has added a file to that directory (b2-astray-2).
