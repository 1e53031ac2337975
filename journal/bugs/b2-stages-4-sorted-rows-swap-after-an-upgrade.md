# Sorted rows swapped restarts on the first night after the upgrade

Ids: b2-stages-4
State: fixed
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

88c8937c saved Monday with no cluster, the arguments had the date, and the table was sorted. Each member went on from another one's restart, with exit 0.

## Cause

That memo has only digests of whole members, and all differ.

## Fix

At first `exec` asked for a column `name` only if the table's ctime was after the memo's. That missed a table which was changed while last night still ran.

Now a table of several rows needs that column after any night of `exec` that has no record of its rows.

## Test

`TestATableNeedsNamesAfterANightWithNoRecordOfItsRows`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

Such a chain is refused once, though its table may be untouched. It [is refused on that night anyway](b2-upgrades-1-first-night-lost-older-files.md).

## What else was tried or weighed

To go by the table's times was a guess, and is deleted.

## Attempt to break it

An independent tester: After a night of 88c8937c with no cluster, a sorted table and one moved into place were refused, and an untouched or named one ran rightly. With a cluster, a table that was written anew ran rightly.
