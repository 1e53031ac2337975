# One machine was both vouchers of a job, under two owners

Ids: leads6-2

State: fixed

Found by: an independent tester of [the recalls](../runs/tester-break-ledger4.md), on 707707ae

## How it showed

One data folder worked for one owner and then for another, and was both vouchers of 128 jobs. In a test of the ledger, such a machine's repeated fault was accepted. In a second test it confirmed its own wrong result in a recall.

## Cause

Two runs counted as independent if their parties were. A machine that is lent or sold changes its party, and keeps its faults.

## Fix

Each root is signed with its machine's key. If all who vouch for a root have one key, the job needs a trusted replay. A run with a voucher's key does not clear a recall, unless it is a trusted replay.
A machine that starts again with an empty folder has a new key, and nothing can tell it from another. Put two owners who share machines in one party.

## Test

`TestOneMachineIsNotBothVouchersOfAJob` and `TestAVoucherEndsNoRecallUnderAnotherOwner` in `internal/protocol/ledger` fail without the fix. The fix was not run on real processes.

## Cost

Each such job needs a trusted replay, and waits if there is no trusted worker. So do the jobs of machines that were cloned with one key for two owners.

## Attempt to break it

An independent tester ran one data folder for one owner and then for another, on real processes. On d9bff624 all 8 jobs were accepted on its word alone. With the fix the batch ended as soon, and the four results that were looked at had the referee as a third voucher.
The key is the one that the node has checked the signature with, so a cheat cannot claim another's. Nothing was found. The recall's half was only read.
One lead was not run: where two parties must clear a result of colluders, one machine that is lent between their runs could be both.
