# A job ends as unresolved if the only owners online drift alike

Ids: b2-known-45
State: open; it gives no wrong answer
Found by: a review of the problems that were known at 88c8937c

## How it showed

The job gets many runs, and ends as unresolved after about eight hours.

## Cause

A result needs two parties, and only the trusted replay has the true root. [The first record](checker7-1-drifters-job-is-never-accepted.md) has the details.

## Fix

None.

## Test

`check/bugs/drifters-job-is-never-accepted.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to accept such a job on two trusted runs, and to say so in the receipt.
