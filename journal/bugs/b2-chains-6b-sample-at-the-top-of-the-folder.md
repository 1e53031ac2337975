# A gathering at the top of the folder included the trial's sample

Ids: b2-chains-6b
State: fixed, but for a gathered name with no extension
Found by: the work on b2-chains-6

## How it showed

A script over `*.nc` read the trial's `sample.nc` beside the gathered `sst_*.nc`, and exited 0.

## Cause

The check for samples of another name skipped the top of the folder.

## Fix

It covers the top too, if the gathered name has an extension.

## Test

`TestAGatheringAtTheTopOfTheFolderIsRefusedASampleOfAnotherName`, in `cmd/twinstep`, was expected to fail before.

## Cost

If a trial had no sample of the gathered name, listed its folder and read `grid.nc`, the job must list that file.

## What else was tried or weighed

With no extension, every file would count as a sample, and so would the script.
