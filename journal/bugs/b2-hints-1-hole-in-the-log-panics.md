# After one flipped bit in its log's MANIFEST, a node panicked at every start

Ids: b2-hints-1
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

Each start ended in `panic: log not found`, and nothing was rebuilt.

## Cause

As in b2-hints-7, Pebble dropped a table and kept later writes. Here that left a hole, and a start looked only at the two ends of the log.

## Fix

Each write of the log replaces a key that has its serial number. If writes are lost from the middle, two such keys are left, and the disk is marked as damaged at its next start. The node then rebuilds it from the others.

## Test

`TestALogThatHasLostWritesFromItsMiddleIsDamaged` in `internal/storage/replica/store` fails without the fix, also for a log from an earlier release. The script that showed the bug passes.

## Cost

See b2-hints-7.

## Attempt to break it

An independent tester: Its script passes. A bit of the MANIFEST was flipped in twelve more cases: after one to three kills or clean stops, on new logs and on those from 88c8937c. The node always caught up, with no panic, and no undamaged log was called damaged.
