# A job on which the only owners drift is never accepted

Ids: checker7-1, what is left of checker5-2

State: open; it gives no wrong answer

Found by: the independent check of the promises, on 7528288e

## How it showed

Two honest owners that drift alike were the only ones online. Their job had 6 runs in 150 s, and had not ended. The promise allows that only when workers are unavailable.

## Cause

A result needs two parties, and only the trusted replay has the true root. So the job waits for a sound machine, and ends as unresolved after about eight hours.

## Fix

None was built. To accept it on the replay alone [would break what every receipt promises](checker5-2-drifters-run-one-job-again.md#fix).
The checker also read that two hostile parties can still use up a job's attempts in about six hours, if every honest one is busy for that long ([core4-5](core4-5-two-silent-liars-end-a-job.md#cost)). That has no test.

## Test

`check/bugs/drifters-job-is-never-accepted.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
