# A lab's input with a date in its name was left out

Ids: b2-downloads-1
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

A directory given with `--file` held `b.incomplete-20260105`. The job and the run outside the jail both lacked it, and `report` said yes.

## Cause

The fix of b2-clients-14 knew twinstep's own folders by names that a lab could well write. A date is eight hex digits.

## Fix

New folders say whose they are: `DIR.incomplete-twinstep-*` and `.stale-twinstep-*`. The documented globs still match them.
Earlier releases wrote `.stale-` and a random number below 2^32, and those folders must still be left out. Such a name counts as twinstep's if it has 5 to 10 digits and is no date from 1900 to 2099.
The first try read the wrong group of the pattern and panicked, which its tests showed.

## Test

`TestANameWithADateIsTheLabsOwn` in `internal/storage/workspace` failed before the fix. The script that first showed the bug passes.

## Cost

A lab's own hidden `.stale-12345` is still left out, with no note. An older folder whose number happens to be a date is given to jobs, as its own release did.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
