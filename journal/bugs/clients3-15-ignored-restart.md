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

The second fix is for a job that names a whole batch as what it has copies of. `exec` does that if a job would have to name over 512 outputs, or a batch over 100,000, and so can the Go client's `BuiltOn`.
The first handed nothing on to such a job. Now a batch's own record notes the first of its jobs that is accepted with an output unread, or with such an ancestor, and a job that names the batch gets that note.

## Test

`TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` and the script `failures` fail without the fix. The tester's script now passes.
`TestAnIgnoredRestartFileIsHandedOnByAWholeBatch` was expected to fail until the second fix. It now also tries a batch with no such job, and one with such an ancestor.

## Cost

The commitment and a job's record change. Submitting reads each source's record once more. A job that only renames an earlier output is now reported.
A chain that has once left an output unread says `check-first` for as long as it goes on.

The second fix adds a field to a batch's record, and raises the ledger's state version. A job that names a whole batch is reported for any job of that, even one whose output it has not read.
A batch that an earlier version accepted has no note.

## Attempt to break it

An independent tester ran `TestAnInputCountsAsUsedOnlyIfWhatItHeldIsRead` with the earlier `change.go`, and all its six cases failed. On 6586a969 the first script passed.
Sixteen jobs on real processes then appended to, renamed, linked, mapped, unlinked and wrote over an earlier output. Three were misjudged: [break-client6-3](break-client6-3-empty-log-and-backward-writes.md).
Two failed, as on 00d50ebd, and so showed nothing: one moved the file to `/tmp`, and one read it by a hard link.

The second fix: an independent tester, on 311ccb0f, gave one job of `exec` the outputs of 520, of which only the last had ignored its restart file. `report` named that ancestor, where 50c21cca said yes.
With no such job it said yes. Nothing was found.
