# `exec --after` went on from downloaded outputs that had an alarm

Ids: b2-clients-8
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

Night 1 was saved by `submit --out`, and got an alarm. Night 2 exited 0 with wrong numbers, and `report` said yes.

## Cause

Only `exec` noted where its outputs had come from.

## Fix

Every download records each folder's cluster, batch and files in `.twinstep-outputs`, which `exec` reads. A line is synced before the folder appears, so no crash leaves one with no origin.
The record only grows during a download. To write it whole for each page would take time that grows with the square of the batch, and a file for each job would add 40,000 files a night.

The first try left the old batch in the record when a repeated `exec` got the same output from a new one, and so downloaded nothing.
`TestAChainOfExecsIsNotCutByAnotherToken` showed that, and `exec` now records those folders too.

## Test

`TestNoCommandPassesAnOutputWithAnAlarm` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A folder of outputs has one more hidden file. Folders that an earlier release's `results` or `submit` saved have no record until that command is repeated. The states of step functions get none.

## Attempt to break it

An independent tester: An alarm followed folders that Go and Python had saved, and a copy of a whole folder, and folders of 88c8937c could be continued. None follows job --out (b2-downloads-7). The new record keeps a second user out of a shared folder with the sticky bit (b2-downloads-6).
