# An emptied bucket gets notes again but no lists, and a restore then revives revoked tokens

Ids: b2-restores-7
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A token is revoked after a backup. The store loses its disk, and comes back empty while the nodes run. The machines are then lost, and a colleague restores on new ones. The revoked token works.

## Cause

`store` (rollback/shelf.go:78) skips a text that this run has stored before, though it has gone. `Amend` (restored.go:70) takes a bucket with any note of the history for one that has every list.

## Fix

Before a node stores any note in the bucket, it reads its list back, and stores that again if it is missing or damaged.

## Test

`TestAnEmptiedBucketGetsTheListBeforeANote`.

## Cost

One more read of the bucket for each note, once a token has been revoked.

## What else was tried or weighed

A note could name its list. That would also cover a list that is lost after the last note. It was not built.

## Attempt to break it

An independent tester: Its script passes. But a store that refuses to give the list now keeps every write from being confirmed, until a restart (b2-copies-1).
