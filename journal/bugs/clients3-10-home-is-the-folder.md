# Three paths from `HOME` led to the wrong place

Ids: clients3-10
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

`~/data/tuning` was missing because the trial had written in `./data`. `~/../group/tuning` was missing. And `~/example.cfg`, which did not exist, was the lab's `./example.cfg`. `exec` exited 0.

## Cause

A job's home is its folder. Every name like one that the trial wrote was spared, `..` was in no list, and nothing kept a path from `HOME` away from the lab's files in the folder.

## Fix

A name is spared only if the trial went there by way of `HOME`. A path that leaves the home by `..` fails by name. One that leads to a file of the lab's in the folder is missing, or fails by name if it would be created.
What is left is under [break-jail-2](break-jail-2-home-files.md#what-is-left).

## Test

The script `later_members`, whose member 6 differed from a native run without the fix. Of the tester's members, two now fail by name, and the third is right.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes, and found twins: [break-jail4-2](break-jail4-2-home-changes-the-folder.md).
