# The record of `exec` went to workers

Ids: b2-known-36
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

By reading: `--file in=runs` sent `runs/.twinstep-exec.json`, which has the names of files that the lab never sent.

## Cause

It was packed like any other file.

## Fix

It is left out, [with the other names that twinstep makes](b2-clients-14-job-read-outputs-that-were-moved-aside.md). Receipts still hold the values of `--env`, which a reviewer needs.

## Test

`TestNoJobIsGivenWhatTwinstepKeepsBesideOutputs` in `cmd/twinstep` fails on 88c8937c.

## Cost

None.

## Attempt to break it

An independent tester: Gave an exec's folder to a later exec with --file and with --include. The first keeps the record at home, but the second still sends it (b2-downloads-12). An exec that 88c8937c ran on such a folder runs again after the upgrade (b2-downloads-11).
