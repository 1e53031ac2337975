# A colluder that one lab had exposed cleared a recall in another

Ids: core2-5
State: fixed
Found by: an independent tester of the core, on f797134

## How it showed

An audit in one lab exposed ada and bob. That recalled a wrong result of ada and cyd in another lab. bob was drawn, and confirmed it. `report` said `yes`.

## Cause

The fix of [break-labs-2](break-labs-2-exposed-colluders-go-on.md) set such an owner's word aside only before acceptance.

## Fix

Since the fix of core2-1, its run clears no recall in any lab, so another party or a trusted replay must run the job. Every lab's `report` shows it as suspended, and does not believe it.

## Test

`TestAColluderThatOneLabHasExposedClearsNoRecallInAnother`. On f797134: `its word has ended the recall`. The tester's script passes. `TestEveryLabsReportShowsOwnersThatOneLabHasExposedAsSuspended` is for `report`, which listed no worker without the change.

## Cost

Such an owner can still be drawn for a recall, and that run is wasted.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It was also in [the random entries](../runs/tester-break-ledger2.md).
