# A time of access that a job set was dropped

Ids: b2-mutes-2
State: fixed in part
Found by: an independent test of the jail and of silent liars, on aa810495

## How it showed

After `touch -a`, `ls -tu` picked another file than at home, and `exec` exited 0.

## Cause

No file had a time of access in the jail, and `setTime` ignored the one that it was given.

## Fix

A file that the job has dated has its own, which a read moves as under Linux's `relatime` (internal/sandbox/jail/kernel/utime.go).
It is in the file's entry, or in a mark if the file is the lab's or has several names, so `touch -a` makes no output. Nanoseconds out of range now give `EINVAL`.

## Test

`TestAJobReadsBackATimeOfAccessThatItHasSet` in `cmd/twinstep`, which was an expected failure, and two tests in the kernel's utime_test.go.
`TestKnownBugReadingAFileThatTheJobHasNotDatedLeavesItsTimeOfAccess` shows what is left, and is expected to fail.

## Cost

About 1 µs for each read of a file, on a busy machine. Each mark counts as one of a job's 65,536 files.
Any other file's time of access is still that of its contents, and none reaches a later night.

## What else was tried or weighed

It cannot be refused, since `cp -p` and `tar` set it too. A mark for every file would have halved what `tar` can unpack.
To keep the time but never move it, as under `noatime`, would have made `[ -N file ]` wrong after a read, where it was right before.
A time for every file would change the state at each first read, and the lab's own times do not travel.

## Attempt to break it

An independent tester: About 35 cases of access times, with hard links, renames, remade names, the lab's files, directories, cp -p and gzip, printed the same in a job as on ext4. Setting them did no harm to later nights.
