# One node's full disk had a valid job refused as the lab's mistake

Ids: b2-record-8
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

About a third of the submissions exited 2 with "cannot store a blob", and tried no other node.

## Cause

The list of errors that are the node's own lacked those of its disk.

## Fix

`isNodesFault` has them, and also takes any failed system call for the node's. The answer is then `unavailable`, so the client tries the next node.

## Test

`TestANodesOwnFailureIsNeverCalledTheJobsMistake` in `internal/coordinator/api` failed first. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

The opposite rule, `unavailable` for all that is not known to be the job's mistake, was not built. Programs refuse inputs in their own words, and a lab would wait a minute for each such refusal that we failed to mark.

## Attempt to break it

An independent tester: The original script passes. No other input was tried.
