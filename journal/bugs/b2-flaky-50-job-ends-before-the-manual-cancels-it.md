# The check of the manual cancelled a job that could have ended

Ids: b2-flaky-50
State: fixed
Found by: a reading of CI's scripts for races

## How it showed

It was not seen by chance. With a pause between the scenario's `submit` and the manual's `twinstep cancel BATCH JOB`, the scenario `readme` failed: "j0 has already ended, and stays as it is".

## Cause

The job had 200,000 steps, so it could end a second after its submission. Only the shell's speed put the `cancel` first. The command is right to refuse.

## Fix

The jobs of that batch have four billion steps, and are all cancelled before they end.

## Test

`readme` in `check/users.py`. With a pause of 40 s at that place it failed before the change, and passes after it.

## Cost

None.

## What else was tried or weighed

Nothing.
