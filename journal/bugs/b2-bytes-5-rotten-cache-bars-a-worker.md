# One rotten input in a worker's cache barred it from a new program

Ids: b2-bytes-5
State: fixed
Found by: an independent test of stored bytes under disk faults, on 88c8937c

## How it showed

A cached input rotted while the worker ran. With the next night's build the worker failed every admission test, and the night waited.

## Cause

The cache hashes a file once, and again only when it is suspected. Failed runs and answers reported their inputs, but a failed admission test did not.

## Fix

It does now. The next test hashes the inputs, and fetches a damaged one again.

## Test

`TestAnInputThatFailsAnAdmissionTestIsCheckedBeforeTheNext` in `internal/worker` failed first. The tester's script passes.

## Cost

The worker still fails one test. One that cannot run the program at all hashes the test's inputs once for each test.

## What else was tried or weighed

Hashing before every test would spare that one failure, but would cost every worker a reading of its inputs for each new build.
A piece that an idle slot runs ahead reports nothing either. We left that, since its run takes the same steps and reports then.

## Attempt to break it

An independent tester: Its script passes. Nothing else was tried.
