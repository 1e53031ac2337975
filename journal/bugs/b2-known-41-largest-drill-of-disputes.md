# The drill of 60,000 disputes died, and has not been run again

Ids: b2-known-41
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

`drill disputes --jobs 60000` died at Go's limit of 10,000 threads.

## Cause

Each deletion of a trace held a thread. [Those are now bounded](../thread-limit.md), but the opening of marks is not. Only a drill has thousands of workers in one process.

## Fix

None for the marks.

## Test

None but that drill.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to bound the writes of marks, and to run the drill.
