# A repeated `exec` keeps its outputs after a directory's time has changed

Ids: break-client7-3
State: open
Found by: an independent tester of the fixes to the clients, on d9bff624

## How it showed

A model rebuilds its table if `obs` is newer. The lab touched that directory, and repeated its `exec`. That exited 0 and kept `cache`, where the model at home and a new `--out` gave `rebuild`. So it was on 00d50ebd.
If a file in `obs` is renamed, the repeat is right.

## Cause

The memo keeps a directory's names and a link's target, but the time of neither. Only the directory was tried.

## Fix

None yet. One was built and run: the memo also kept the time of each directory and link below the folder. The case then passed, and so did the scripts `exec`, `other_pythons` and `settings_since`.
But all members of a model that never asks for a time ran again after `ln -sfn` with the same target, and after an editor's swap file had come and gone.
It was left out, since it had not been tried on a run that continues in place, where to begin again needlessly can put members a day apart.
A narrower one would count only the times that a job has asked for, and a result has no place to say so.

## Test

`check/bugs/break-client7-3.sh` shows it, and is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to break.
