# One flipped bit in a note kept three sound nodes from serving

Ids: b2-hints-4
State: fixed
Found by: an independent test of disk faults

## How it showed

All nodes were stopped, and a digit changed in one note. All three waited, and said that confirmed writes were on no disk.

## Cause

A note had no checksum, and any one node's note is believed.

## Fix

Each note has a CRC-32 in the same sector, as one more JSON field. A note that fails it counts as damaged: it is left out, with a warning. Notes of earlier releases have none, and are read as before. Waivers have none either.

## Test

`TestNoFlippedBitMakesANoteSayWhatWasNotWritten` in `internal/storage/replica` flips each bit in turn, and fails without the fix. The tester's script passes.

## Cost

Up to 17 bytes for each note.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
