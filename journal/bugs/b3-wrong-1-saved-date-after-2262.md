# A saved file showed March 2262 for a later date

Ids: b3-wrong-1, the rest of b2-mutes-1
State: fixed
Found by: the work on b2-mutes-1

## How it showed

A script dated its restart by the model's year, 2300. The saved file showed 2262.

## Cause

A download dated its files with Go's `os.Chtimes`, which has 64 bits of nanoseconds.

## Fix

It then gives those files their whole seconds, with the function that the run outside the jail already had. If the disk cannot hold one of an output's dates, as ext4 cannot after 2446, all keep the times that have the right order.

## Test

`TestASavedFileHasADateAfter2262`, in `cmd/twinstep`, grew from a test that was expected to fail. It also goes on for a night.

## Cost

One `lstat` for each file that its job has dated.

## What else was tried or weighed

To let the disk cut such dates off, as it does at home, would give the restarts of 2500 and 2600 one time, and a chain that picks the newest is right today.
