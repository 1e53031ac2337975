# A file that `--keep` leaves out, and that the model adds to, fills the disk after some nights

Ids: b2-plain-2
State: open
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

With `program add --keep restart`, a model added 20 MB a night to `hist.bin`, which nobody keeps or reads. Night 5 of `sweep --after` failed in every member:
"its files need more than their 80 MiB of disk". In 88c8937c each night began a new file, and the chain went on. No result is wrong.

## Cause

A later night has such a file as a hole of its whole size. The first write makes it the job's own, and all of that size counts against `--disk-mib`.

## Fix

None yet. Have the script empty the file at the start of each night, or raise `--disk-mib`.

## Test

`check/bugs/open/folders/11-log-that-keep-leaves-out-fills-the-disk.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing was built. Not to count the hole looks like one line. But the same limit bounds what a worker or the referee reads of a state that may be hostile,
and checkpoints read each file from end to end. With that line alone they would call an honest state malformed. They would have to pass over the hole, and
count what a job writes into its middle. That was too large a change for the end of a release.

A record with only last night's part of the size would give a wrong answer to a model that asks how long the file is.
