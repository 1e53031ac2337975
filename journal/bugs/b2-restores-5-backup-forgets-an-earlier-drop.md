# A restore undoes a drop that was confirmed before its backup began

Ids: b2-restores-5
State: open
Found by: an independent test of restores, tokens and old images, on 73c1dd27

## How it showed

A backup fails on a full disk. Within 15 minutes, `drop mon` and `backup` exit 0. After a restore of that file, `results mon --out` saves every output.

## Cause

The drop waits for the failed backup's pin. `Restored` (internal/protocol/ledger/pin.go:109) takes back a drop that waits for any pin, and not only for this backup's.

## Fix

None yet.

## Test

`check/bugs/open/restores/5-backup-forgets-an-earlier-drop.sh`.

## Cost

None.

## What else was tried or weighed

Nothing was tried, for lack of time. The image could name its backup's pin, so that only the drops that wait for that one are taken back.

## A fix that waits

One has been built, and [is not in the product](../runs/fixes-that-wait.md).
