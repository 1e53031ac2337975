# A convict ended the hold of a dropped lie by enrolling with an empty disk

Ids: operator4-11

State: fixed

Found by: an independent tester of the operator's tools, on c9746981

## How it showed

Both colluders behind a dropped result were convicted, one under a later name. What was built on that result was held. The machine then enrolled under its first name with an empty disk. Nobody was reinstated, but `wait` exited 0 for two wrong outputs. It did so in 2 runs of 2.

## Cause

[The fix for a later name](operator3-11-day-old-drop.md) linked the two names by the first one's present key, which a worker can change.

## Fix

It also links them by the keys that were noted when they were convicted or quarantined. Only the operator clears those.
By reading, two cases are as they were before that fix: a first name under another owner, which has no noted key, and one that takes a new key before the conviction.

## Test

`TestNoNumberOfNewDisksEndsTheHoldOfADroppedResult`, which failed without the fix. The tester's script passes.

## Cost

None.

## Attempt to break it

An independent tester, on f4b78dbc, ran the first script again. The first name came back with an empty disk and stayed quarantined, and night 2 was still held.
By reading, a noted key is set once and only a pardon clears it, and only the hold of a dropped result asks the new question. The two cases that are left were not run. Nothing was found.
