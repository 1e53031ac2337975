# `wait` vouched for wrong outputs while their refuted voucher was away

Ids: core3-1

State: fixed

Found by: an independent tester of the protocol, on 00d50ebd

## How it showed

Colluders had four wrong ocean outputs accepted. One of them vouched for 300 more results, lost a gamble, and was switched off. Its latest 256 results were recalled. For the four, `wait` exited 0 and `report` said yes.

## Cause

A twin of [known-29](known-29-older-lies-not-recalled.md). In a step function, the older results were recalled only at the verdict, or when the job closed. A worker that is away puts both off for 15 minutes, and nothing said that the recall was coming.

## Fix

They are a provisional backlog from the moment of the exposure, so no batch that it may reach is whole. It is taken up when others have finished the job, or after an hour. It is given up in the two cases that keep the short reach:
no machine can finish the job, or the program's builds differ. To recall all at once would have brought [break-ledger2-1](break-ledger2-1-bad-program-recalls-the-past.md) back.

## Test

`TestNoBatchIsWholeWhileItsRefutedVoucherIsAway` and `TestAWorkerThatItsProgramHasFramedHoldsUpNoOldBatchAfterwards` in `internal/protocol/ledger` fail without the fix. With the tester's script, `wait` exits 3.

## Cost

`wait` on an older batch now waits for that job, for an hour at most, and then for the recall. A step function with hidden state whose job takes over an hour to fail has all of that worker's results run again. `Backlog` has a new field.

## Attempt to break it

An independent tester, on 707707ae, read the change and reran the script, which passes. On three nodes that were killed in turn, a silent liar with 600 older results was switched off, beside a second liar and a machine that flipped bits.
All 59 wrong outputs got alarms, none of the 541 right ones did, and `wait` ended. 36,000 seeds of random entries stopped no node. It did not wait out the hour.
