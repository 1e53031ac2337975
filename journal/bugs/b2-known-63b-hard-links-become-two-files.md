# A hard link is two files in the next night

Ids: b2-known-63b
State: fixed
Found by: our own test, after the fix of b2-known-63

## How it showed

Night 1 ran `ln restart latest`. Night 2 added a line to `restart`, and `latest` lacked it. `exec` exited 0.

## Cause

[The record of a folder](../the-folder-that-a-night-leaves.md) has symbolic links, but no hard ones.

## Fix

The record gives the names of one file the same number, and the next job joins them again, unless the lab has changed one. If it then changes the file, the other names become outdated. It may remove or replace those, and fails by name if it uses one or ends with one.

## Test

`TestAHardLinkIsOneFileInTheNextNightOrTheJobFails`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

A job that changes the file and leaves the other name alone now fails. Before, its output lacked that name's new contents. Until an outdated name is replaced, `stat` gives it the right size and time, but another inode, and counts one link.

## What else was tried or weighed

To fail at the change itself, as within one night, would have refused `echo >>restart; ln -f restart latest`, which was right. Real hard links need a file apart from its names, in the folder, the mappings and the descriptors. That was weighed on paper.

## Attempt to break it

An independent tester found no wrong output in 122 random members over four nights, and three faults by hand. A name that `--keep` had left out could be rewritten. `stat` gave an outdated name its old size. A `chmod` was refused, and now holds for all names, as `touch` does. The test has each.
