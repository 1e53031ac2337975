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
`TestMetricsTellOfACheatAndNameNobody` assumed the same when it wanted `node_ready 1`. It was not seen to fail, and now waits too.

## Test

That test. Run in the same way, it failed in none of 300 runs.

## Cost

None.

## Attempt to break it

An independent tester found the old test wrong. [The API](../../docs/api.md) says that the health check answers as `/readyz` does, and [the runbook](../../docs/monitoring.md) that this gives 503 until the node has its blobs.
Neither promises readiness at a node's first answer. The new test is as strict: it keeps every assertion and limit, and waits on `/readyz`, not on the answer that it checks. It passed 20 runs of 20.

A search of the Go tests and scripts for readiness, a node's state and `token refresh` found one more that does not wait: `TestMetricsTellOfACheatAndNameNobody` wants `node_ready 1`.
It asks only after a whole dispute and an accepted job, where the node looks every 50 ms. It passed 20 runs of 20, and was not changed.
