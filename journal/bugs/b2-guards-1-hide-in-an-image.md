# With `--root`, the file that `--hide` named went to every worker

Ids: b2-guards-1
State: fixed
Found by: an independent test of roles, privacy and bad input, on 88c8937c

## How it showed

The lab gave its own path to a file of an unpacked image. Only the job's path worked.

## Cause

The lab's path was compared with the job's.

## Fix

`Root.Glob` turns either path into the job's, and follows the image's own links inside the image.

## Test

`private.txtar` in `cmd/twinstep` fails at these lines without the fix. The script that showed the bug passes.

## Cost

None.

## What else was tried or weighed

To test each file's path on the lab's machine looked simpler. But `--root image --hide image` hides that directory from the job's folder today, and would then have hidden the whole image.

## Attempt to break it

An independent tester: The original script passes. No other image was tried.
