# `report` said yes of a night that had ignored its restart file

Ids: clients3-15
State: fixed in part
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

## What is left

It is not handed on to a job that names a whole batch as what it has copies of. `exec` does that if a job would have to name over 512 outputs, or a batch over 100,000.
By reading, some other job of that `exec` names each output in the second case, so only later batches can be missed there. The Go client's `BuiltOn` can name a whole batch too.

No fix has been built. The lead is a note in the batch's own record, set when such a job is accepted. `TestKnownBugAnIgnoredRestartFileIsHandedOnByAWholeBatch` shows the bug in the ledger.

## Test

`TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` and the script `failures` fail without the fix. The tester's script now passes.

## Cost

The commitment and a job's record change. Submitting reads each source's record once more. A job that only renames an earlier output is now reported.
A chain that has once left an output unread says `check-first` for as long as it goes on.

## Attempt to break it

An independent tester ran `TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` with the earlier `change.go`, and all its six cases failed. On 6586a969 the first script passed.
Sixteen jobs on real processes then appended to, renamed, linked, mapped, unlinked and wrote over an earlier output. Three were misjudged: [break-client6-3](break-client6-3-empty-log-and-backward-writes.md).
Two failed, as on 00d50ebd, and so showed nothing: one moved the file to `/tmp`, and one read it by a hard link.
