# `--image` refused an index with two variants of amd64

Ids: b2-outside-6
State: fixed
Found by: an independent test of what the code assumes of S3, OCI and nginx, on 88c8937c

## How it showed

It said "it lacks its part", or "it has 2 images".

## Cause

The variant was ignored.

## Fix

The lowest variant that the archive has is taken.

## Test

`TestThePlainestVariantThatAnArchiveHasIsTaken` failed first.

## Cost

None.

## What else was tried or weighed

Taking the first match would choose in silence between two different images.

## Attempt to break it

An independent tester: Read the fix and reran the original script, which passes. No other input was tried.
