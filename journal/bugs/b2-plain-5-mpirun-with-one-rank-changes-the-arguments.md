# After `program add -- mpirun -np 1 ./model`, batch files that had worked failed

Ids: b2-plain-5
State: the changelog has the upgrade step. The change itself stays
Found by: an independent test of plain use against the last release, on f22bbd51

## How it showed

A job's `args` went to `mpirun`, where 88c8937c gave them to the model. Every job failed, with "say how many ranks 8 has". The changelog named the change, and no step.

## Cause

`mpirun -np 1` is now kept, so that the jail runs the command as it was typed. A job's `args` take the place of all the trial's arguments.

## Fix

The changelog says to begin `args` with `-np 1 ./model`, or to leave `mpirun` out. Programs that were added before are not affected.

## Test

None, since no code has changed.

## Cost

A lab that adds such a program again must change its batch files.

## What else was tried or weighed

Nothing. The failure is loud, and jobs with more ranks have always had to do the same.
