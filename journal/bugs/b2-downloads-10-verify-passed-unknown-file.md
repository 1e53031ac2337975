# `verify --file` passed a file that no job had

Ids: b2-downloads-10
State: fixed
Found by: an independent test of the fixes to downloads, on 57b54489

## How it showed

The folder's only file was `obs.incomplete-20260105`. `verify` exited 0, and did not mention it.

## Cause

The fix of b2-clients-14 passed over all of twinstep's names in silence, even visible ones.

## Fix

It passes over only hidden ones, only in a folder that has other files, and names them in a warning.

## Test

`TestVerifyPassesOverOnlyHiddenFilesOfTwinstepAndNamesThem` in `cmd/twinstep` failed before the fix. The script that first showed the bug passes.

## Cost

An input folder with a `*.incomplete-twinstep-*` in it fails until that is removed.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
