# One rotten byte in the bucket's only note stopped the upgraded cluster

Ids: b2-upgrades-4
State: fixed
Found by: an independent test of backups, restores and upgrades, on f095d7c4

## How it showed

Earlier releases keep one note in the bucket. With one byte of it changed, the upgraded cluster served nothing. After `--lost` it still confirmed no write.

## Cause

If no note was sound, the node took the bucket for one that garbles. Every path that would store a sound note checked that first. This came with the fix of b2-known-3.

## Fix

The node then stores a new object and reads it back. If that is whole, it reads the notes again, and leaves out the rotten ones. A rotten note no longer speaks for the ledger, so users wait for a worker or the operator, as with a new bucket.

## Test

`TestARottenNoteIsLeftOutButABucketThatGarblesIsNot` in `internal/coordinator/rollback` failed first. The tester's script, with the real 88c8937c, passes.

## Cost

Three more calls to the bucket, until it has a sound note.

## What else was tried or weighed

The node could store its real note as the probe. But that may stop another ledger before this one has been judged.

## Attempt to break it

An independent tester: The script passes. Spoiled every note of three nodes while they ran, while they were down, and before a start without the bucket; each time the next write was confirmed.
