# Blocks of a rotten object outlived its replacement

Ids: b2-lead-7
State: fixed
Found by: an independent reading of the code, on 88c8937c

## How it showed

In a unit test, a node that read part of a large blob in the bucket was given the bytes of an object that had been replaced. Its reader would then fetch the whole blob. No wrong result was possible, since each chunk is checked.

## Cause

Blocks were kept in memory under the blob's digest, unchecked, for as long as they were used.

## Fix

A block's name includes its object's key. A reader's report also drops the blob's blocks, since a sound object may have been garbled on the way.

## Test

`TestAViewDoesNotKeepTheBytesOfAnObjectThatHasBeenReplaced` in `internal/storage/blob/direct` failed first.

## Cost

Blocks that were read from a fresh upload are read again once it has its lasting key.

## What else was tried or weighed

Dropping blocks on a report alone would let one more reading fail after each replacement.
