# Members of a night that went on from the last began in the same second

Ids: clients4-11, a twin of clients3-22
State: fixed, if all the jobs of a batch have an input that is newer than the trial, or none has
Found by: an independent tester of the clients, on 97587cfe

## How it showed

Each of 32 members took its restart file from the night before. They began in only 21 to 25 different seconds, so a model with `srand(time(0))` gave a quarter of them another's noise. `submit` exited 0.

## Cause

A job counted its second from its own newest input, and each restart file has the time at which its own job ended.

## Fix

The signed spec of a job with files has the time of its batch's submission. A job with an input that is newer than the trial counts from that.

## What is left

A job with no such input still counts from the trial, so in a mixed batch it can meet one that has. To count every job from the submission was not built: `exec` promises the trial's date, and knows the seconds of its batches only by the trial.
A job with an input whose time is later than the submission still counts from that.

## Test

`TestJobsWhoseInputsDifferInTimeBeginInOtherSeconds`. Without the fix: `they began in only 1`. The tester's script passes, and is `check/bugs/fixed/second-night-shares-seconds.sh`.
`TestKnownBugAJobWithANewInputCanShareTheSecondOfOneWithout` is expected to fail.

## Cost

The spec, what a worker signs and a receipt's statement have one more field, within the commitment's format 7. Such a job has the day of its submission, and no longer that of its newest input.

## Attempt to break it

An independent tester, on 94cc51f5, reran the script, and submitted the same batches again some seconds later, which was accepted. Eight members with a newer input began in eight seconds, and the referee's steps of them convicted only the liars. Nothing was found.
Another reran the script. A job with a newer input [had the same root after two resumes](../runs/tester-break-verify8.md#resuming).
