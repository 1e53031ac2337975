# A recall stayed blocked though its input was back

Ids: b2-nightly-3
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

Two dropped nights had read one file, which was deleted. A colluder of the first was convicted, and its recall was rightly blocked. A new night uploaded the same file, and the recall stayed blocked. An audit found the output wrong at once.

## Cause

Only the opening of a recall looked for the inputs, and nothing opened it again.

## Fix

The recalls are reviewed when the ledger names a blob that it had given up. One that lacked its inputs opens if the job can be checked again.

## Test

`TestABlockedRecallOpensWhenALaterBatchBringsItsInputBack` failed first. The find's script passes.

## Cost

Such an entry reads each pending recall, as each change in the fleet does.

## What else was tried or weighed

A look by the leader every minute. That needs a command of its own, for what the ledger already knows.

## Attempt to break it

An independent tester: Reran the script and read the change. It passes.
