# A test asked for a node's health before the node was ready

Ids: flaky-12

State: fixed

Found by: a run of `.ci/run`, on 54b7d50

## How it showed

`TestGRPCToolsCanCheckHealthAndReadTheSchema` got `not_serving`. With twelve copies on two cores, it did so in 22 of 300 runs.

## Cause

The test took the node's first answer for readiness. Since storage-7 a node answers calls earlier than that, and is ready only once it has looked for its blobs.

## Fix

The test waits for `/readyz`, and then requires the first answer over gRPC to be `serving`, as before. The node did not change.

## Test

That test. Run in the same way, it failed in none of 300 runs.

## Cost

None.

## Attempt to break it

Not yet made.
