# `init --bucket ""` made a cluster with no bucket

Ids: leads-5, a twin of client-7

State: fixed

Found by: an independent tester of the operator's commands, by reading

## How it showed

The command wrote a configuration with no bucket, and exited 0.

## Cause

The rule against empty values left this flag out.

## Fix

It covers the flag.

## Test

`cmd/twinstep/testdata/empty_bucket.txtar`. Without the fix: `got exit status 0, want exit status 2`.

## Cost

None.

## Attempt to break it

An independent tester, on 7f5ba05d. `--bucket ''`, `--bucket=` and a space each exited 2 and wrote nothing, and `init` without the flag worked. No other flag falls under the new word. Nothing was found.
