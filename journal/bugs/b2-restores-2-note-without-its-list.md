# A note came back without its list, and a restore then revived a token

Ids: b2-restores-2
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

With no bucket, the configuration's folder was deployed again while the nodes ran, which removed their notes and lists. Each node wrote its note again. After the loss of the disks, a restore ended no token, and a revoked one worked.

## Cause

A restore takes a note that reaches the backup as proof that the list beside it is whole. A list was written only when it changed.

## Fix

Every write of a note first puts back the node's other files, if they are missing or changed (b2-copies-2).

## Test

`TestANoteIsNeverWrittenWithoutTheFilesThatItSpeaksFor` in `internal/storage/offdisk` failed first.

## Cost

The list is read once for each note.

## What else was tried or weighed

The note could say that a list exists. That would also notice a list that is removed by itself after the node's last write, on a majority of the machines. It was not built.

## Attempt to break it

An independent tester: Its script passes. A list that is replaced by an older one, not removed, still revives a token at a restore (b2-copies-2).
