# `report` said yes of a night that had ignored its restart file

Ids: clients3-15
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A Fortran model writes `restart.out` and reads `restart.in`, and `sweep --after` had no `--take`. Tuesday's jobs began again, and `report` said yes.
With `status='replace'` it rightly said `check-first`, but said yes of Wednesday, which was built on that.

## Cause

gfortran writes over a file and then cuts it, and any change to a given file counted as reading it. And a report looked at no ancestor for this.

## Fix

A file that the job has changed or renamed remembers its input, and the range of bytes that may still be that input's. Only a read in that range counts.
So does adding to the end of an input that is one file, or else a log that the lab takes along each night would always be reported.

When a job is submitted, the ledger notes an ancestor that left an output unread, and each job hands that on. So it holds at any distance.
It is not handed on to a job that names a whole batch as what it has copies of.

## Test

`TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` and the script `failures` fail without the fix. The tester's script now passes.

## Cost

The commitment and a job's record change. Submitting reads each source's record once more. A job that only renames an earlier output is now reported.
A chain that has once left an output unread says `check-first` for as long as it goes on.

## Attempt to break it

Not yet made.
