# A repeated `exec` kept its outputs after a directory's time had changed

Ids: break-client7-3, and its cost break-client8-2
State: fixed, but for directories that change with every run, and some outside the folder
Found by: an independent tester of the fixes to the clients, on d9bff624

## How it showed

A model rebuilds its table if `obs` is newer. The lab touched that directory, and repeated its `exec`. That exited 0 and kept `cache`, where the model at home and a new `--out` gave `rebuild`. So it was on 00d50ebd.
If a file in `obs` is renamed, the repeat is right.

## Cause

The memo kept a directory's names and a link's target, but the time of neither. Nor did it keep that of a directory which `--file` gives.

## Fix

The memo keeps the time of each directory and link that the program has in the folder, and of each directory that `--file` gives (`exectimes.go`). One elsewhere counts if a trial has asked for its time.

A run that continues in place, and was interrupted after it had replaced some of its inputs, is finished whatever those times are. It cannot begin again, and to fail it would send a script that repeats it on to the next day.

An earlier attempt kept only the times below the folder. It was left out then, since it ran members again needlessly, and had not been tried in place.

## What is left

- The folder itself, the directories above it or above `--out`, the home directory, and one that holds the command's log or the outputs of an `exec`. The command itself, the one before it in a script, or a login
  gives each a new time. If they counted, no interrupted command could carry on. A new name in the folder does count.
- A directory or link elsewhere whose time only a later member asks for. Only that job knows, and its result has no place to say so. To count them all would lose a night whenever anybody
  writes to a shared directory on the way to an input.

## Test

`TestARepeatedExecNoticesTheTimeOfADirectoryOrALink` fails in all its five cases without the fix. The tester's script passes, and is `check/bugs/fixed/repeat-sees-time-of-directory.sh`.
`TestARepeatedExecKeepsItsOutputsThoughLogsAndOtherCommandsHaveChangedDirectories` and `TestAnInterruptedRunInPlaceIsFinishedThoughALinkIsNewer` guard against needless runs.
`check/bugs/repeat-misses-time-of-outer-directory.sh` shows what is left, and is expected to fail.

## Cost

All members run again after `ln -sf` with the same target, or after an editor's swap file has come and gone in a directory that they use, even if the model never asks for a time. So they did before after `cp` of the same bytes.
A model that resolves a path, as Python's `Path.resolve()` does, asks for the time of each directory on the way. So for such a model a colleague's new file in a shared directory runs all members again, also those of an interrupted command.
Nothing shows whether a time was used, so to leave those out would bring stale outputs back.
The command says which time has changed. The memo has one more field, and an older memo is still taken up.

## Attempt to break it

An independent tester, on 94cc51f5, found the cost for a model that resolves its paths (break-client8-2). The outputs were right.
Thirteen directories and links were touched between two runs: in the folder, outside it, behind links and `..`, and in what `--file` gives. Each repeat had the new time, where 50c21cca kept the old.
A given directory whose name the lab's folder lacks has a time of the job's own, as on 50c21cca. `git add`, a new plot, a new log and a run at home ran nothing again.
A run of 30 members in place was killed six times, before and while it saved, and its link was made again. Each repeat left all members exactly one day on.
