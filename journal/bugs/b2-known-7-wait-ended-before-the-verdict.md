# `wait` and `report` exited 0 during a silent liar's hearing

Ids: b2-known-7
State: partly fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

The verdict came 7 and 8 s later.

## Cause

The witness's run counted as a recall, but the question to it did not.

## Fix

Once a batch has ended, a job counts as being checked while a witness is heard in it, or a dispute in it is moving.

Two cases are as before. Nobody waits for a dispute whose refuted side is overdue, since any cheat could then hold up every batch; if that side answers after all, its verdict comes late.
And by reading, `wait` passes over a check that outlives a `cancel` only if the batch has no accepted job, where it exits 3 anyway.

## Test

`TestTheLabIsToldToWaitUntilASilentLiarsHearingHasEnded` in `internal/protocol/ledger` fails on 88c8937c. The script that first showed the bug passes.

## Cost

`wait` takes as long as the hearing does.

## Attempt to break it

An independent tester: Ran the script that first showed it, and the verdict came before wait ended. Tried no other kind of hearing.
