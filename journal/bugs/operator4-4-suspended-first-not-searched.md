# An owner that the operator had suspended was not searched when its result was refuted

Ids: operator4-4
State: fixed
Found by: an independent tester of the operator's tools, on 50c21cca

## How it showed

Two owners were caught once, and reinstated. They colluded again, on two pairs of machines. The operator suspended them on suspicion, and audited one batch, which got an alarm.
The wrong output of their other two machines was not recalled, and `wait` and `results --out` exited 0 with it.

## Cause

`suspendVoucher` took a suspended owner with more than one wrong result for one whose party had been searched. The count is never reset, and the operator can suspend too.
It had a twin. A search goes back a day from its wrong root, so a much older wrong root that was found later needed a search of its own, and got none.

## Fix

The owner's record now says for which root's time its party was searched, and a reinstatement clears that. A search is left out only if the new wrong root is less than an hour older than that one.

## Test

`TestAnOwnerThatTheOperatorHasSuspendedIsStillSearchedWhenItsResultIsRefuted` and `TestAnOlderWrongResultOfASuspendedOwnerHasItsOwnDaySearched` in `internal/protocol/ledger` fail without the fix. The tester's script passes.

## Cost

At most one more search of 4,096 results for each hour over which a suspended owner's wrong results are spread. An owner's record has a new field.

## Attempt to break it

An independent tester, on 4066586b, ran the script again, which passed. By reading, only a reinstatement ends a suspension, and that clears the new field, so a search is never left out for an owner that still works.
