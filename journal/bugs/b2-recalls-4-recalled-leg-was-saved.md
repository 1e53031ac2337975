# `job --leg 2 --out` saved a recalled leg and exited 0

Ids: b2-recalls-4
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

A voucher of the leg was convicted while the job still ran.

## Cause

The client looked for the recall in the list of jobs that have ended, and took absence for a pass.

## Fix

It ends with [the one question](../usable.md), which lists all jobs and fails for one that is missing. `WriteOutput` and `logs` ask it too.

## Test

`TestARecalledLegIsNoSuccessWhileItsJobRuns` in `client` fails on 88c8937c. The script that first showed the bug passes.

## Cost

`WriteOutput` returns an error after it has written a recalled output, and `logs` calls its lines unverified.

## Attempt to break it

An independent tester: Ran the script that first showed it, which passes. Also tried job --out, logs and the Go client's WriteOutput on outputs with an alarm, and none handed one over.
