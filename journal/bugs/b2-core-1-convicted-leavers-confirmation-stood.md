# A recall stayed confirmed by a convicted leaver's steps

Ids: b2-core-1
State: fixed
Found by: an independent test of the core protocol, on 88c8937c

## How it showed

Three machines shared a fault. Two had a wrong output accepted, and were convicted. The third took the wrong step of the recall's run and left, and a sound heir ended that run. The third's own conviction recalled nothing: `wait` exited 0, and `report` said `yes`.

## Cause

The job was on the leaver's list, but the recall found it still cleared. The test of who may confirm looked only at the heir, and so did the report's copy of it.

## Fix

`trust.MayConfirm` asks it of every machine behind the root, by [one rule](../who-took-the-steps.md). The ledger and the report both call it.

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a leaver in a recall is convicted". The tester's script passes.

## Cost

One more run of each result that such a leaver had a part in confirming.

## Attempt to break it

An independent tester: Its script passes. The rule was read, and no other input was run.
