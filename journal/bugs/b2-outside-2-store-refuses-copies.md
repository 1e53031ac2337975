# On a store that refuses copies, a job never ended

Ids: b2-outside-2
State: fixed
Found by: an independent test of what the code assumes of S3, OCI and nginx, on 88c8937c

## How it showed

A job with 2 MB of output stayed at 99%.

## Cause

The probe took a refused copy for "computes no SHA-256", and a failed copy had no other way.

## Fix

The probe tries a plain copy. When a copy fails, the node fetches the upload and puts it. A reply with no checksum no longer counts as wrong bytes.

## Test

`TestAStoreThatRefusesCopiesGetsNoSignedWrites` and `TestAnUploadThatTheStoreWillNotCopyIsPutByTheNode` failed first. The missing checksum has no test of its own.

## Cost

Such an upload crosses the node twice.

## What else was tried or weighed

The probe alone would miss a policy that changes, and a store that cannot copy in parts.

## Attempt to break it

An independent tester: Read the fix and reran the original script, which passes. No other input was tried.
