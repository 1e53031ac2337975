# `verify` passes a result that files' times have steered

Ids: b2-known-26
State: a limit: [the argument](../wrong-results.md)
Found by: an independent test of the known limits, on 88c8937c

## How it showed

A model used its cache only if that was newer than the source. The lab touched the cache, and published the old times. `verify` passed 9.9, where the checked files give 3.1.

## Cause

A receipt has no times.

## Fix

None is in the product.

## Test

`check/bugs/open/known/26-verify-passes-a-result-steered-by-a-time.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

- 87baca82 put each input's time in the receipt. `verify --program` exited 2 if the reader's files were in another order of times, unless `--allow '*times'` was given. The script passed. But a checkout loses times, so true files that 88c8937c verified were refused. Our own test of a reviewer needed the new flag.
- We could compare only files that seem to have kept their times. But the lab chooses the published times, and can make them look like a checkout's.
- We could compare only for jobs that asked for a time. But every `fread` asks.

A reader's files with lost times are the same bytes as those with forged ones. So any check that refuses the second also refuses the first.
