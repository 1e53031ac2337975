# No machine could run the retry of a job in legs, and honest workers became `limited`

Ids: b2-record-6
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

The job went on from an output of under 32 KiB. Every run of its retry said "a chunk is missing", and the job ended unresolved.

## Cause

A submission leaves the bytes of small outputs out until a job is logged, and remembered them by the mount's pointer. A retry cloned a leg's spec after that, so the job was logged without them.

## Fix

Copies are found by their digest, and no longer by a pointer. One function puts them back, for logging, gathering and timing, and it refuses a job whose bytes it cannot find.
A retry takes the whole run's spec before it looks at any input.

## Test

`legs_after_small.txtar` in `cmd/twinstep` retries such a job, and compares its output. Without the fixes it stops earlier, at b2-record-9. The script that showed the bug passes.

## Cost

None. A retry that was already logged without its input must be cancelled, and the original retried under another name.

## Attempt to break it

An independent tester: The original script passes. A retry of a cancelled retry, with `--leg 1`, a 20 MB input and copies of small outputs, gave the output of `twinstep run` on the original job.
