# A sweep forgot a file that last night had taken

Ids: b2-tables-12b
State: fixed
Found by: the work on b2-tables-12

## How it showed

Tuesday took Monday's `params`. Wednesday ran with the lab's default, and exited 0.

## Cause

No single file of an output was handed on in the record.

## Fix

One that is taken under its own name is, as with `exec`. A later job that needs it and is not given it fails by name.

## Test

`TestASweepKnowsOfAFileThatLastNightHasTaken`, in `cmd/twinstep`, was expected to fail before.

## Cost

The output of a job that only reads such a file has a `.twinstep-folder`.

## What else was tried or weighed

A file that is taken under another name is not handed on, as with `exec`.

## Attempt to break it

An independent tester: Ran sweeps that take one or two files, repeated one, and went on from them with sweep and with exec. Each read the tuned file or was refused; none read the default.
