# A file that was dated after April 2262 went back 584 years

Ids: b2-mutes-1
State: fixed, with [b3-wrong-1](b3-wrong-1-saved-date-after-2262.md)
Found by: an independent test of the jail and of silent liars, on aa810495

## How it showed

A script dated each restart by its model year. `ls -t` picked 2050 in place of 2300, and `exec` exited 0.

## Cause

A file's time was 64 bits of nanoseconds, and nothing checked the range. Dates before 1677 wrapped too, and so did those of the lab's own files and of inputs.

## Fix

Near each end of the range, some numbers now count whole seconds (`folder.Nanoseconds`). So dates keep their order for 34,000 years each way, in outputs and later nights too.
The job that has set such a date reads it back to the nanosecond. A script of `touch`, `cp -p`, `mv` and `tar` printed the same in a job as on ext4.

## Test

`TestADateAfter2262KeepsItsOrder` in `cmd/twinstep`, which was an expected failure, and `TestAFileKeepsADateOfAnyYear` in the jail's kernel.

## Cost

A saved file with such a date shows 29 March 2262, in the right order. A later job reads that as the true date, in whole seconds.
A real date in those 18 minutes of 2262, or their mirror in 1677, is misread in an input.
A job keeps dates that ext4 would move to 1901 or 2446.

## What else was tried or weighed

To fail the job would refuse one that only unpacks such a date. To stop at 2262 would lose the order of the restarts.
Go's `os.Chtimes` has the same 64 bits, so a download cannot give the true date with it.

## Attempt to break it

An independent tester: Dates from 2240 to 2400 read and sorted as at home, in one job and over four nights. The run outside gives a lab's file of 2300 the year 2262, so a script that prints it is refused (b2-astray-1).
