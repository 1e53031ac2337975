# A large input was called lost if the bucket garbled rarely

Ids: b2-known-54
State: fixed
Found by: our own reading of an earlier fix, in garbled-bucket-loses-an-input.md

## How it showed

In a unit test, a bucket spared 1 MiB but changed a byte of each larger answer. A sound input was called lost, which parks its jobs.

## Cause

One wrong reading counted as rot, if a new object of 1 MiB came back right.

## Fix

After a wrong reading the node hashes the object again. Rot gives the same wrong digest twice. Anything else is an outage of the bucket, and the fetch is tried again. The probe stays, for a bucket that changes the same byte each time.

## Test

`TestALargeInputIsNotCalledLostIfTheBucketGarblesRarely` in `internal/coordinator/blobsync` was expected to fail, and passes. We did not try it on separate processes.

## Cost

A rotten object is read twice. While the bucket also garbles it, it is not called lost.

## What else was tried or weighed

A probe as large as the blob would write gigabytes, and could still pass by chance. A bucket that gives one object the same wrong bytes every time cannot be told from rot by any reader. That blob is lost until it is given right.

## Attempt to break it

An independent tester: Only read, with its test. No fault was found.
