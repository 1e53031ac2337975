# A job fails because "its result depends on" a time that only the record of its folder has

Ids: b2-plain-8
State: open
Found by: an independent test of plain use after an upgrade from 88c8937c

## How it showed

Each member's namelist took the place of the lab's, and was older than `forcing`. The script staged both with `cp -a`, in a directory that `--keep` left out. The trial was refused, though no kept file depends on a time.

## Cause

The job runs twice, with either file as the newer, and the records are compared too. They have the time of the staged copy, which the second run changes.

## Fix

None yet. `touch` the given files, as the refusal says, or copy them without their times.

## Test

`check/bugs/open/folders/12-staged-copy-is-said-to-heed-times.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing was built. If those times were only left out of the comparison, the record would have the second run's made-up time, and a later night could go by it. The first run's times must be carried over too.
