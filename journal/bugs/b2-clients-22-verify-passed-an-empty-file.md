# `verify` passed a file that had arrived empty

Ids: b2-clients-22
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

A published `sst_member2.nc` of 0 bytes was verified as a job's `stderr`.

## Cause

A renamed file is found by its digest, and all empty files have the same one.

## Fix

An empty file matches only an output of its own name.

## Test

`TestAnEmptyFileIsKnownOnlyByItsName` in `internal/storage/receipt` fails on 88c8937c. The script that first showed the bug passes.

## Cost

An empty output cannot be renamed.

## Attempt to break it

An independent tester: Ran the first script, which passes, and verified whole folders that have the new record. Tried no other empty files.
