# A leader with a fast clock ends a running backup's pin

Ids: b2-known-5b
State: open
Found by: our own test, after the fix of b2-known-5

## How it showed

Only in a test of the ledger. A new leader is a day ahead, and logs the end of another backup. The first backup's pin goes too.
By reading, nodes may then delete dropped blobs that it still needs.

## Cause

Each command about a pin removes all pins that have run out by the leader's clock. [The fix for a fast clock](b2-known-5-fast-clock-deletes-an-output.md) guards only a pin that is still in the ledger.

## Fix

None.

## Test

`TestKnownBugALeaderWithAFastClockEndsABackupsPin`, in `internal/protocol/ledger`, is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
