# A job that was given a saved folder found files that are not in it

Ids: b2-plain-3
State: fixed
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

Another program was given `"files": ["mon/2"]`, which `exec --keep mean.nc` had saved. It counted the scratch files that `--keep` had left out, and exited 0. `cat *` failed.

## Cause

The jail took every input with a `.twinstep-folder` for a night to go on from. Only `exec` told it otherwise, with an empty start.

## Fix

The jail heeds no record in an input that was read from a path of the lab's. That holds for `submit`, the clients, `program add` and `run --program`.

## Test

`TestASavedFolderThatIsGivenByItsPathHasOnlyItsFiles` in `cmd/twinstep` failed first.

## Cost

A job that is given a saved folder by its path sees `.twinstep-folder` as a plain file, as it does at home and with `exec --file`. To go on from that night, use `output_of` or `--after`.

## What else was tried or weighed

Nothing else was built. Each client could give an empty start, as `exec` does. That would take one of a job's 64 inputs, and switch off the record of an `output_of` in the same job.

## Attempt to break it

An independent tester: Its script passes. Gave saved folders by path over three nights, beside an output_of, and to a trial. They have only their files, as meant, so last night's link to a file of the lab's is missing.
