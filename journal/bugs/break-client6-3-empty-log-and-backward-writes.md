# `report` misjudged an empty log, and a restart file that was written over from its end

Ids: break-client6-3
State: fixed
Found by: an independent tester of the fixes to the clients, on 6586a969

## How it showed

A job took last night's empty log, and added to it. `report` said `check-first`, which every later night inherits. So it did if the job renamed an empty file and read it. 00d50ebd said yes.

Another job wrote over the second half of its restart file, then the first, and read back what it had written. `report` said yes, as on 00d50ebd.

## Cause

The fix of [clients3-15](clients3-15-ignored-restart.md) keeps the range of a file that may still be the input's. That of an empty file is empty, and only a write at its start made it shorter.

## Fix

Any change to an empty file that was taken alone counts as using it. Every write into the range cuts it, and the longer side is kept. So it holds only the input's bytes.

## Test

`TestAnEmptyFileThatWasTakenAloneIsUsedByAnyChange` and `TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` fail without the fix.

## Cost

The commitment of such a job changes. A job that first writes into the middle of a file, and then reads only the shorter side, is reported needlessly. So is one that pads a log before it adds to it.

## Attempt to break it

Not yet made.
