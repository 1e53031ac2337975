# The test of large states found none of its processes

Ids: b3-gate-2
State: fixed
Found by: a run of CI, on cc2d9377

## How it showed

It reported a peak of 0 MB for the node and both workers, and so failed. The jobs were right.

## Cause

The test looked for its processes by reading the command line of every process on the machine, and it lasted only 6 s. We think that one such read waited for a starved process of another lane. That is not proven.

## Fix

The test asks its cluster for each process's number. The limits are the same, and a peak of 0 still fails.

## Test

The test itself.

## Cost

None.

## What else was tried or weighed

Nothing.
