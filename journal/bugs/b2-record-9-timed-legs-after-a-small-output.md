# `submit --leg 90m` failed for a job that went on from a small output

Ids: b2-record-9
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

`submit` exited 1 with "cannot time the steps ... a chunk is missing".

## Cause

The node timed the job while the bytes of its small outputs were still left out.

## Fix

The job gets its copies before it is timed, from the function of b2-record-6.

## Test

`legs_after_small.txtar` in `cmd/twinstep` failed first with that message. The script that showed the bug passes.

## Cost

None.

## Attempt to break it

An independent tester: The original script passes. No other case with timed legs after a small output was tried.
