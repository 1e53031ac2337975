# `report` said yes to a night that had started cold

Ids: b2-clients-11
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

Night 1 was dropped. Night 2 never opened its restart, and computed night 1 again.

## Cause

After a drop the job gets the lab's copy, and `Unread` looked only at inputs that come from the cluster.

## Fix

It also looks at each input that an item of `copied` is about. A copy of the folders that has no record is still just a file of the lab.

## Test

`TestTheLabsCopyOfAnOutputCountsAsUnreadToo` in `internal/protocol/ledger` fails on 88c8937c. The script that first showed the bug passes.

## Cost

The ledger's rules change, since later jobs inherit the mark.

## Attempt to break it

An independent tester: Ran the script that first showed it, and report says check-first. Tried nothing else.
