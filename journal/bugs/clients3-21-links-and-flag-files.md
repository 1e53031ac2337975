# `verify --program` passed an output that a link or a flag file had changed

Ids: clients3-21
State: fixed in part
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

The published executable and inputs give 3.1. With an empty file `no_feedback` the lab got 3, with a link to a checked file 0.4, and with a link to a file called `OMP_NUM_THREADS` 1.6.
The reviewer allowed only the system's libraries and that variable, and `verify` exited 0 each time.

## Cause

A receipt listed only the files whose contents travel. And one name in `--allow` covered both a variable and a file.

## Fix

The cover also has the program's links, its listings, and the files, directories and forbidden paths that it only asked about. Each counts as unchecked until `--allow` names it.
Left out are the links by which a distribution leads to `/usr`, the linker and the executable. A variable is allowed only by its exact name, and a file of that name is `./NAME`.

## What is left

`--file` still goes by contents, so a *copy* of a checked file under another name passes. `verify` prints each name that the jobs had for it.
The times and modes of a program's files, and an empty directory in an input, are in no receipt.

No fix has been built. A reviewer's copies have other times than the lab's, and may have other names and modes, so `verify` has nothing to compare them with.
The lead is a `--file NAME=PATH`, and an `--allow` for times and modes. `check/bugs/clients3-21.sh` shows the copy, the mode and the time.

## Test

The script `reviewer` fails without the fix. The tester's script now passes for all three.

## Cost

A receipt's layout changes, and it names more of the lab's files. A reviewer has more to allow, such as `./*` for Python, which lists its folder.

## Attempt to break it

On 6586a969 the first script passed. An independent tester then got a wrong output past `verify` with a file and with a link called `*`: [break-client6-2](break-client6-2-a-file-called-star.md).
So did a copy, a mode and a time, which are left.
