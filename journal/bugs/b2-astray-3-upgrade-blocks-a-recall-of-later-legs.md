# After an upgrade, the recall of a later leg blocked a right result

Ids: b2-astray-3
State: fixed
Found by: an independent test of the fixes to legs and late roots, on 3220693e

## How it showed

A worker that had run only later legs of an executable was convicted after an upgrade. Each replay failed, since its start did not load, and `wait` exited 3.

## Cause

The kept starts are processes that the old jail has saved.

## Fix

The recall of such a leg lets its start go (`hasStaleStart`), so the run is computed again from its first leg.

## Test

`TestTheRecallOfAnOlderExecutablesLaterLegBeginsAtItsFirst` in `internal/protocol/ledger`.

## Cost

A trusted replay of the whole run. The state before that leg can no longer be fetched.

## What else was tried or weighed

To wait for a replay to fail first would cost the trusted worker suspicion for each leg.

## Attempt to break it

An independent tester: Ran only the script again. The recall confirms the result.
