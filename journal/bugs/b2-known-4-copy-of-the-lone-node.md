# A copy of the lone node served after the cluster had grown

Ids: b2-known-4
State: fixed with a bucket; narrowed and open without one
Found by: an independent test of the known limits, on 88c8937c

## How it showed

A copy from before the growth confirmed the write of a caller who had never seen the grown cluster.

## Cause

That of [known-1](b2-known-1-old-images-serve.md). The copy also compared two clocks to tell that a cluster's milestone was later than itself.

## Fix

That of known-1, with the same gap. A cluster's milestone now stops a lone node of its history whatever the clocks say, unless the operator has chosen that node since.

## Test

`TestACopyOfTheLoneNodeConfirmsNoWriteOfACallerWhoNeverSawTheGrownCluster` and `TestTheBucketShowsAtOnceThatOldImagesLackAnyWrite/grown` in `cmd/twinstep` fail without the fix.

## Cost

That of known-1.

## Attempt to break it

An independent tester: We did not reach a copy of the lone node. Growth from three nodes to five, with a bucket and after a start with --lost, worked, and so did a reboot and a restore afterwards.
