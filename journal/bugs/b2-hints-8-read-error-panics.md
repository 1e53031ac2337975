# A read error in the ledger makes a node panic

Ids: b2-hints-8
State: open
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed, and its cause

Kind: crash (small: it was stopping anyway). Promises: P26, and the spirit of P25, which names only writes.
Trigger: EIO on a read of a state table while an entry is applied, under load. The node often aborts with a stack trace, in place of exit 1. Nor is the ledger marked as damaged, though the scrub and a start take EIO for damage.
Cause: `View` panics once `unreadable` is set (internal/storage/replica/holds.go:91). Background loops (`SetTests`, `watchCopies`) call it before their context ends, and nothing recovers.
Repeats: 3 of 3, within five tries each, and once in `kit/failing_calls.sh`.
A fix that nobody has built: run the node's loops under `store.Catch`, and pass read errors through `readFailure`.

## Test

`check/bugs/open/hints/8-read-error-panics.sh` is expected to fail.
