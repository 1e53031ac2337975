# An election could end the stream in the test of peeks

Ids: b2-flaky-41
State: fixed
Found by: loops of the coordinator's tests, with the process paused at random

## How it showed

`TestAnyNodeShowsWhatARunPrintsAndBelievesOnlyAProperReply` panicked with "node 1 has ended the stream", or with "context canceled" in its background caller.

## Cause

The test was wrong, and the node right. A node that is out of touch with the log for two seconds ends its workers' streams, and this test has three nodes. A real worker dials again, and so has the puppet since b2-flaky-11. But this test read the stream by itself, to see the peeks.

The background caller then panicked as the test ended, which hid the first failure.

## Fix

The puppet hands each peek to a function of the test, which now speaks as the others do. The background caller reports its errors without a panic. The test asserts what it did.

## Test

The test itself. With pauses of 1.2 and 2.5 s, about every half second, it failed in about half of its runs before, and never in 24 after.

## Cost

If a stream ends, a wrong reply that was on its way is not tried in that run.

## What else was tried or weighed

One node would hold no election, but the test is about asking any node.
