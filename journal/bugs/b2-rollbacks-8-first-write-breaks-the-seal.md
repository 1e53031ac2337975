# After a restore, a restart of the processes served no lab

Ids: b2-rollbacks-8
State: fixed
Found by: an independent test of the fixes for tokens and old machines, on 57b54489

## How it showed

A cluster with no bucket and no worker was restored on its own machines, and confirmed a write. After the next restart, labs were refused until an operator called.

## Cause

The seal, which came with the fix of [known-1](b2-known-1-old-images-serve.md), names the note's inode. The first write after a restore adds a waiver, which replaces the file.

## Fix

The one function that replaces a note seals it again if it was sealed. A node that is killed between the two steps counts as a possible image.

## Test

`TestWritingANoteNeitherBreaksASealNorMakesOne` in `internal/storage/offdisk` fails without the fix. The tester's script passes.

## Cost

None for an ordinary write, which replaces no file.

## Attempt to break it

An independent tester: Its script was run again, and passes. A plain restart of a lone node serves a lab, but one that upgrades it does not (b2-last-3).
