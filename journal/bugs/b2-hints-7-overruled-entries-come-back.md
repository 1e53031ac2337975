# After one flipped bit, a node served another ledger, without a confirmed batch

Ids: b2-hints-7
State: fixed
Found by: an independent test of hints, drift and the log under disk faults, on 88c8937c

## How it showed

A leader had died with entries that were later overruled. Two restarts later, a bit flipped in the last record of its log's MANIFEST. It started with no warning, lacked a confirmed batch, and had tokens that the cluster never made.

## Cause

Pebble takes that record for a torn write, and drops its table. That held the deletion of the overruled entries, and their replacements. Later writes came back from the write-ahead log, so the log's end was right. We had assumed that such damage only makes a disk old.

## Fix

Each write of the log replaces a key that has its serial number. If writes are lost from the middle, two such keys are left, and the disk is marked as damaged at its next start. The node then rebuilds it from the others.
A log from an earlier release gets its key at the first start, in two tables, so that the loss of the last cannot hide it.

## Test

`TestALogThatHasLostWritesFromItsMiddleIsDamaged` in `internal/storage/replica/store` fails without the fix, also for a log from an earlier release. The script that showed the bug passes.

## Cost

Two small keys in each write. The log's tables now overlap, so Pebble rewrites entries that it used only to move.

## What else was tried or weighed

- A search for holes would find b2-hints-1, but not this.
- A chain of hashes in the entries would change their format, and each start would have to read them all.
- A key that sorts after the entries would keep the tables apart. But an earlier release would take it for the last entry, and panic before it could refuse the disk.
- The first test flipped the bit, as the script does. In two cases of three the last record was a compaction's, so it showed nothing. It now builds the disk that Pebble would see.

## Attempt to break it

An independent tester: Its script passes. The serial number noticed lost writes in two of the twelve cases that were run for hints-1, both on logs from 88c8937c. Overruled entries were tried only by the script.
