# A job fails because "its result depends on" a time that only the record of its folder has

Ids: b2-plain-8
State: fixed in part
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

Each member's namelist took the place of the lab's, and was older than `forcing`. The script staged both with `cp -a`, in a directory that `--keep` left out. The trial was refused, though no kept file depends on a time.

## Cause

The job runs twice, with either file as the newer, and the records are compared too. They have the time of the staged copy, which the second run changes.

## Fix

The times that a job gives to files which it leaves out are not compared, as those of its outputs are not. The record gets the first run's, which the second run carries with those of the outputs.

After the fix, the script that first showed it was refused in one run of two. It writes its bash script just before the job, and bash looks at that file's time.
The likely cause, from reading alone: the second run's made-up time then falls in the job's first second, so `hasOwnTime` takes it for that of a write, and the line differs.
That is open, and has no test, since it depends on the clock. The test below has old times only.

## Test

`TestTheTimeOfACopyThatIsNotKeptIsNoResult` in `cmd/twinstep` failed first. It also checks the time that the next night finds.

## Cost

The state of a second run has about 9 bytes more for each such file.

## What else was tried or weighed

If those times were only left out of the comparison, the record would have the second run's made-up time, and a later night could go by it.

## Attempt to break it

An independent tester: Its script passes in one run. The change was read, and no other input was tried.
