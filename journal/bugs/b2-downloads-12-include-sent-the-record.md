# `--include` sent exec's record to workers

Ids: b2-downloads-12
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

With `exec --include runs`, workers got `runs/.twinstep-exec.json`.

## Cause

`--include` walks a directory by itself, and did not know twinstep's names.

## Fix

It passes over them below the path that it is given.

## Test

`TestATrialSendsNothingThatTwinstepKeepsBesideOutputsUnlessItIsNamed` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

None. A record that the command itself reads is still sent, and listed.

## Attempt to break it

An independent tester: Its script was run again, and passes. A job that copies an included folder of outputs now fails on the record's name (b2-again-4).
