# With `--env PATH=...`, every member ran the lab's own build

Ids: b2-lab-6
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

Members that were given two PATHs both ran the executable on the caller's. The comparison passed.

## Cause

The command was looked up in the caller's PATH, and the run outside took the result of that same search.

## Fix

A PATH that the lab names is searched, also for interpreters. If members would find different files, the command is refused, and says to put `env` first. The run outside hands the command to `env` as it was typed.

## Test

`TestTheCommandIsFoundInThePathThatTheJobIsGiven`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more `execve` in the run outside.

## Attempt to break it

An independent tester: Tried a relative PATH, one for each member, one that lacks the command, and one into a directory from --file. The first ran the right build, and the others were refused.
