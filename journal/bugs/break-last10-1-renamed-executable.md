# `verify` passes an output for which a file was moved away, if the lab has renamed the executable

Ids: break-last10-1, a twin of break-verify8-1
State: fixed in part
Found by: an independent tester of the last fixes, on 7528288e

## How it showed

The published files give 3.1. The lab ran the executable as `x/m`, sent `feedback.txt` under the reviewer's whole path, where the model does not look, and got 3.
A reviewer who checked `m`, `forcing.txt` and `feedback.txt` got exit 0, as at 50c21cca. The lab has to know or guess that path.
From the folder above, it was enough to send `pub/feedback.txt`, if the reviewer gave the *other* file as `NAME=PATH`.

## Cause

[The fix of break-verify8-1](break-verify8-1-published-file-moved-away.md) holds only in a folder in which the reviewer's executable has the jobs' name for it. The lab chooses that name.
If there is no such folder, each file again has two names: its whole path, and that from the current directory.

## Fix

If no folder fits, the one that holds the reviewer's executable stands in. So a file in it again has only one name.

## What is left

A file outside that folder still has two names. So the same lab passes if the reviewer keeps the executable in `bin`.

## Test

`check/bugs/fixed/break-last10-1.sh`, which fails without the fix. `check/bugs/break-last10-1.sh` is expected to fail.

## Cost

If the jobs had another name for the executable, a file beside it that they had under its whole path must now be given as `--file NAME=PATH`.
So must one that they had as `x/table` beside `x/m`, if the reviewer has renamed `m`, and one below the executable that they had from the current directory.

## Attempt to break it

An independent tester, on 511f7650, reran the script, which passes, and gave the same receipts to `verify` with and without the fix. An honest reviewer still passes with the jobs' layout, or with the executable and the files in one folder.
The tester found what is left, the costs above, and [two bugs that the fix causes](break-last11-1-installed-model.md) if the jobs had the executable by its whole path.
