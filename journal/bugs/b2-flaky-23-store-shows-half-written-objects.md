# The scripts' stand-in for S3 could show a part of an object

Ids: b2-flaky-23
State: fixed
Found by: a reading of the scripts in `check/bugs/fixed`

## How it showed

It did not. Even with a pause of 0.7 s in each upload, `old-images-while-bucket-is-down.sh` passed its one play.

## Cause

The store in that script, and in `bucket-refuses-one-output.sh`, emptied an object's file and then wrote it. A node replaces its note under one key, so a read or a kill at that moment would have found no note, or left none.
It also kept the body of an upload that was cut short. S3 does neither.

## Fix

It refuses a short body, writes beside the bucket, and renames.

## Test

The two scripts, whose checks have not changed.

## Cost

None.

## What else was tried or weighed

Nothing.
