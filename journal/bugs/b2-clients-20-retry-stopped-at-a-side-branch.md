# `retry` stopped at a side branch, and never reached the later nights

Ids: b2-clients-20
State: fixed
Found by: an independent test of the commands and clients, on 88c8937c

## How it showed

Night 1 got an alarm. A plot had been made from a copy of its folder, so that batch could not be retried. Each `retry` ended there, and nights 2 and 3 kept their alarms.

## Cause

`Client.Retry` left its loop over the later batches at the first error.

## Fix

It goes on with the other batches, and reports all the errors at the end.

## Test

`TestRetryGoesOnPastABranchThatCannotBeRetried`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

The command still fails, and then does not wait for its last batch. If the cluster goes away midway, each batch that is left is tried before it ends.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Read the fix and reran the original script, which passes. No other input was tried.
