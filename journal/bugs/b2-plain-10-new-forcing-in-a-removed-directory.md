# With `sweep --after`, new forcing was missing if last night had removed its directory

Ids: b2-plain-10
State: fixed in part
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

A model read `in/forcing`, and ended with `rm -r in`. The lab wrote new forcing over the old, and added the program again. Tuesday's jobs found no `in`, took a default, and exited 0.

## Cause

The jail removed the directory again if its time was the same. A write to a file in it does not change that time.

## Fix

A directory is not removed again if the lab has made anything below it again, as in `exec`. Its other files stay removed, since each has its own line.

Two relatives are open. If last night has left a link, or a file that `--keep` left out, that hides a new program's file of the same name. `sweep` looks only at an output's files,
and not at its record. The link gives a wrong answer, and the other fails by name. Both are in the known issues.

## Test

`TestASweepHasANewFileInADirectoryThatLastNightHasRemoved` in `cmd/twinstep` failed first. `check/bugs/open/folders/14-sweep-reads-a-link-for-a-new-file.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing else.
