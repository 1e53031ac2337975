# A long backup gave up at once when a second node restarted

Ids: operator3-9

State: fixed

Found by: an independent tester of the operator's tools, on 00d50eb

## How it showed

A backup took 80 s over a slow link. Two nodes were restarted, 65 s apart. At the second restart it exited 1 in the same second, with two healthy nodes left.

## Cause

The timeout began again after a broken transfer only if that was the call's very first failure.

## Fix

It also begins again after each large transfer that a node had served for over 2 s, up to eight times in one call. The bound ends a transfer that always breaks.

## Test

`TestALongTransferThatBreaksGoesOnThoughOthersBrokeBefore` fails without the fix. The tester's script now passes.

## Cost

A large transfer that can never succeed takes up to eight tries longer to fail.

## Attempt to break it

An independent tester, on f83be944, reran the script, in which the backup begins again and is whole, and read the change. No other case was run.
