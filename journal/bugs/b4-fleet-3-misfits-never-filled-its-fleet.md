# `drill misfits` could not fill its fleet at its default size

Ids: b4-fleet-3
State: fixed
Found by: its first run at that size, on the code of ca890a20

## How it showed

It stuck with 12,288 of its 32,000 jobs open, and once that was mended, with 20,544.

## Cause

Both faults were the drill's. The referee timed its sleeping runs awake, so the leader took them for brief ones. And all 32,000 runs were in one process, which may open 20,000 files.

## Fix

The nodes are told how long a run takes, as in `drill herd`. The fleet runs in several processes, which are started again without their pace to end the batch. The sizes and the checks are the same.

## Test

The drill itself, at its default size.
