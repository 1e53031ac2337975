# After an alarm, `retry` of a chain in legs panicked in the node

Ids: b2-record-7
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

`retry` mended the earlier batch, and then got "INTERNAL_ERROR" at every try. The log had nothing at its usual level.

## Cause

The clone of b2-record-6. The new output was filled into the old spec's mount, so the clone's had no pack. The HTTP server reports panics in its own log, which is at debug level because strangers can fill it.

## Fix

Copies are found by their digest, and no longer by a pointer. One function puts them back, for logging, gathering and timing, and it refuses a job whose bytes it cannot find.
A retry takes the whole run's spec before it looks at any input. A handler's panic is logged as an error, with its stack.

## Test

`legs_retry_chain.txtar` in `cmd/twinstep` hung on "INTERNAL_ERROR" without the fix. `TestAHandlersPanicIsLoggedAsAnErrorAndAnswersNothing` covers the log. The script that showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. A retry of a retry with `--leg 1`, whose three jobs took small outputs with equal contents, was accepted with no panic.
