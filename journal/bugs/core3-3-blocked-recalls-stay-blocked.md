# Blocked recalls did not open when their vouchers were found out

Ids: core3-3

State: fixed

Found by: an independent tester of the protocol, on 00d50ebd

## How it showed

Two parties had five wrong outputs accepted. Their recalls were blocked, for lack of a third party. An audit gave one an alarm, and the other four stayed blocked while the pool was idle.

## Cause

A result that rests only on owners that have held a wrong result may have a trusted replay. But blocked recalls were looked at again only if such an owner was suspended, and not if it was doubted.

## Fix

They are also looked at when an accepted root is refuted, and when a party comes into doubt.

## Test

`TestBlockedRecallsOpenWhenTheirVouchersAreFoundToHaveHeldAWrongResult` in `internal/protocol/ledger` fails without the fix. The tester's script prints `ok`.

## Cost

Each of those events reads the list of pending recalls.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. It tried no new case.
