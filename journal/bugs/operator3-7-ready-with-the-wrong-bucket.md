# A new node was ready, though its bucket had none of the blobs

Ids: operator3-7
State: fixed
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

The machines were replaced one at a time, with a slip in the bucket's prefix. Each was `follower` at once, so the operator went on. After the last, every output read as lost. It showed in 2 runs of 2.

## Cause

A node that found a named blob nowhere logged an error, and took itself for settled.

## Fix

It stays `recovering`, and says why, until each such blob is found, dropped or marked as lost. It answers calls meanwhile.

## Test

`TestANewMachineWhoseBucketLacksTheBlobsIsRecoveringUntilTheyAreKnownToBeLost`. Without the fix: `it passes for ready`. The tester's script prints `node 1 does not pass for ready`.

## Cost

If the right bucket has lost a blob, a node that starts gives 503 at `/readyz` until somebody asks for that blob, as `backup` does. It lists the bucket again and again until then.

## Attempt to break it

An independent tester read the change, and reran the script on 707707ae, which passes. Three nodes whose bucket had lost a program and an input said why they were recovering. They were ready after a `backup`, and after the next restart. Under load, with a frozen bucket and replaced disks, none stayed recovering.
