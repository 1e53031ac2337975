# A job with no arguments ran a bare interpreter

Ids: clients3-6
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

After `program add heat -- python3 -m heat`, jobs with no `args` ran `python3` alone, and were accepted with empty outputs.

## Cause

A job needed arguments only if one of the trial's named a file that it had read.

## Fix

It also needs them if the trial had any, and the command is Python or installed software, and no script.

## Test

`TestInstalledSoftwareIsNotRunBareIfItsTrialHadArguments` failed without the fix. The tester's jobs fail by name.

## Cost

A model that is installed under `/usr`, and whose jobs have no arguments, must be tried with none.

## Attempt to break it

An independent tester, on 707707ae, reran the script, whose jobs fail by name, and read the change. Nothing else was tried.
