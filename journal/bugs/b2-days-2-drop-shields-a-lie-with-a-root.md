# A drop shielded a lie if the program was added with `--root`

Ids: b2-days-2
State: fixed
Found by: an independent test of what happens after a day, on 88c8937c

## How it showed

As in days-7, for a job with no input.

## Cause

The program's software counted as an input that the drop had deleted. The program keeps it for ever.

## Fix

One rule now says whether a dropped job can be run: all the blobs that it needs from its first step are still named, by whatever record. See [days-7](b2-days-7-drop-shields-a-lie.md).

## Test

`TestAProgramsSoftwareStaysExactlyAsLongAsTheProgram` in `internal/protocol/ledger` asks the new rule, so that part of it could not be run without the fix. The tester's script passes.

## Cost

As for days-7.

## Attempt to break it

An independent tester: Not reached for a program from `program add --root`. The same rule was tried with a shared input, under days-7.
