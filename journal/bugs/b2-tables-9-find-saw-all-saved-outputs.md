# `find .` saw the saved outputs of all members

Ids: b2-tables-9
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

A sum over `find . -name 'sst_*.nc'` gave 3230 for 20.

## Cause

Saved nights lie in the lab's folder, and a trial took them for the lab's files.

## Fix

A trial is refused if it has listed every directory from its folder down to a member of an earlier night, unless `--include` names that night.

## Test

`TestASearchOfTheFolderMustNotFindTheSavedNights`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

Such a lab moves its nights out of the folder. A script that lists its folder and also means to list last night's members adds `--include`.

## What else was tried or weighed

To hide those nights would silently change a script that reads `mon/*/sst` for a mean. The first advice was `--hide mon`, and the test showed that `--after mon` is then refused.

## Attempt to break it

An independent tester: Its script meets the refusal. So did nights saved in a subdirectory, also when the command was repeated.
