# A model that keeps its restart files in its home silently started cold

Ids: break-jail8-1
State: fixed
Found by: an independent tester of the jail's last fixes, on d7e9bb40

## How it showed

Night 1 wrote `~/state/restart.1`, and night 2 was given `state`. It was told that `~/state` is missing, printed `day 1`, and was accepted. 50c21cca printed `day 2`.

## Cause

The second fix of [break-jail4-2](break-jail4-2-home-changes-the-folder.md) hid what a job was given from its home, unless the trial had been given it too. It failed by name only for a file, and not for a directory.

## Fix

What a job was given is in its home if it is a file of an earlier job's output, or if the trial used a like name there. To look there for anything else that was given fails by name, be it a file or a directory. So it is never silently missing.

## Test

The tester's script failed without the fix, passes with it, and is `check/bugs/fixed/restart-files-in-home.sh`. The script `home_apart` has the case too.

## Cost

A later member that asks whether its home has a directory which it was given fails by name, if the trial never used that name there. That includes a directory of last night's output, which 50c21cca found.

## Attempt to break it

The tester who found it, on 001cbb4a, chained two nights with a file and with a directory. Both went on. With a trial that never used the home, the second night failed by name, whether it took the directory, a file in it or the whole output. None started cold.
