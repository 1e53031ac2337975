# Jobs on a slow link are replayed

Ids: b2-known-67
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

A worker on a slow link is late with a job whose inputs are large, and a trusted worker runs it.

## Cause

[Staging](../staging.md) covers only what all jobs of a batch share, and only for a while after the batch starts.

## Fix

None.

## Test

None.

## Cost

None.

## What else was tried or weighed

Nothing since 88c8937c.
