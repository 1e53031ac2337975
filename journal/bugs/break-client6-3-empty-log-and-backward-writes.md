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

An independent tester, on d9bff624, reran the first tester's cases, and `report` was right about the 14 whose jobs were accepted. The two that link the file, or move it to `/tmp`, and then read it failed as jobs.
Another job wrote into the middle of its restart file and then backwards from its end, added to an empty log from half way, and read either the input's bytes or its own.
A liar was convicted in eight such jobs, each time at its step (from 1 to 251), and `report` gave the right answer. No honest worker was blamed.
Four more runs ended with no verdict. In one the liar's step lay beyond the job. In three it was probably never drawn, but its log was not kept.
With a worker killed twice in mid-run, both kinds of job were accepted from it, with the right answer and no verdict. Nothing new was found.
