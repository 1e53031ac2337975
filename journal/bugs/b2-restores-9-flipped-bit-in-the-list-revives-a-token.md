# One flipped bit in the list of revoked tokens revives a token at a restore

Ids: b2-restores-9
State: fixed
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A token is revoked after a backup. The data is lost, and one bit of that token's id flips in `node-1.PIN.revoked`. After the restore, the token works.

## Cause

Notes now have a checksum, but lists have none (`Format` and `ParseList`, internal/coordinator/rollback/list.go). Any list that parses counts as sound.

## Fix

A list has a checksum. One that fails it is damaged, and does not count at a restore. Lists with no checksum still open.

## Test

`TestNoFlippedBitMakesAnotherSoundList`.

## Cost

Twelve bytes in each list.

## What else was tried or weighed

A line of its own for the sum would be unreadable to earlier releases.

## Attempt to break it

An independent tester: Its script passes, and lists of 88c8937c still work after the upgrade, with and without a bucket. A list cut to no bytes still counts as sound (b2-copies-2).
