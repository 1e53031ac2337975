# On a busy leader every request stood in one line, and the whole fleet was sent away

Ids: b4-fleet-4
State: fixed
Found by: `drill fleet` with 100,000 workers, on a3a99b9b

## How it showed

The leader was cut off while results were coming in, and its successor's host stole half of its time. It took in about 150 workers a second. A minute later all other nodes took themselves
for stranded, and dismissed their workers again and again for 80 s. At one point 22,000 were connected, and `status` gave no answer.

## Cause

Every request asks the judge of milestones whether the node must stop, under the judge's lock. A worker that connects has its milestone checked, and that waited for the ledger while it held the lock.
So one worker got in for each entry. A dump of the leader's goroutines had 154 requests in that line. Relays stood in it too, and the workers that their failure sent away made it longer.

## Fix

The judge waits for the ledger first, and takes its own lock only then.

## Test

`TestCallersWaitForABusyLedgerTogether`, which never ended before.
