# A read error in the ledger made a node panic

Ids: b2-hints-8
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

Under load, a read of a state table got EIO. The node often aborted with a stack trace, in place of exit 1.

## Cause

A view of the ledger has no error to return, so it panics if its own read fails, or if a failed read has torn an entry. Background loops went on viewing until their context ended, and nothing recovered.

## Fix

Every view that meets a failed disk calls one hook. The command prints the error there, and exits 1.

## Test

The tester's script, which failed before, passes in 11 tries with a read. `TestAViewOfAFailedDiskSaysSoBeforeItPanics` in `internal/storage/replica` uses the new hook, so it was not run on the old code.

## Cost

The node skips its orderly shutdown, as it did with the panic.

## What else was tried or weighed

The loops could run under `store.Catch`, but they start a dozen other goroutines that view the ledger too.

We did not mark the ledger as damaged for EIO. The same code sees failed writes, and one passing error would send a lone node to a restore. The next start and the scrub still mark a block that stays unreadable.
