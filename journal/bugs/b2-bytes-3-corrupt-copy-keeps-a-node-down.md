# Two rotten bytes kept a node from starting

Ids: b2-bytes-3
State: fixed
Found by: an independent test of blobs, buckets and disks, on 88c8937c

## How it showed

The node stopped at each start with "the disk is full", though that was 54% full.

## Cause

A corrupt copy stayed until a sound one lay beside it, and there was no room for both.

## Fix

When a fetch finds no room, the node reads the blob from the bucket or a peer without storing it. If that has the right digest, it deletes its corrupt copy, and fetches again.

## Test

`TestACorruptCopyMakesWayOnlyForASoundOne` in `internal/storage/blob` failed until the copy was really removed. It also checks that the copy stays if all others are rotten too. The script that showed the bug passes.

## Cost

In that case the blob crosses the network up to three times.

## What else was tried or weighed

A peer's answer to HEAD would be cheaper, but the peer does not read its copy for that. The first version asked a peer for a blob of unknown size, which never succeeds. The test and the script both caught it.

## Attempt to break it

An independent tester: The original script passes. Damaged copies on two of three nodes with ample disk stopped neither a node nor an audit.
