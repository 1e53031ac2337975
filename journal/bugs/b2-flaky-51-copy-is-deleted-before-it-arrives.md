# A scenario deleted a copy that had not arrived

Ids: b2-flaky-51
State: fixed
Found by: a reading of CI's scripts for races

## How it showed

It was not seen by chance. With one follower frozen until 6 s after the batch had ended, the scenario `lost_output` stopped with `FileNotFoundError`.

## Cause

An output is confirmed once a majority has it, and the last node fetches its copy later. The scenario slept for 3 s, and then deleted the copy of each node.

## Fix

It waits until every node has the three outputs. It also insists on the listing that names them: one that timed out was empty, so that nothing was deleted, and the scenario passed.

## Test

`lost_output` in `check/trials.py`. With that follower frozen it failed before the change, and passes after it.

## Cost

None.

## What else was tried or weighed

Nothing.
