# The run outside the jail made later members find one of the lab's directories empty

Ids: clients4-3, a twin of clients4-1
State: fixed
Found by: an independent tester of the clients, on 50c21cca

## How it showed

The lab had `restart -> spinup/restart`, and gave each member its own `restart`. Member 2 was told that `spinup/anomaly` is missing, and was accepted with 282 for 287.

## Cause

To date the copies for the run outside followed the lab's link, with the tree that still records. That gave `spinup` an entry after the names in such directories had been noted.

## Fix

The run outside gets the tree as a job has it, to which nothing can be added. Member 2 now fails by name, and is cured.

## Test

`TestTheRunOutsideTheJailMakesNoDirectoryOfTheLabsSeemEmpty` fails without the fix. The tester's script passes, and is `check/bugs/fixed/given-file-replaces-a-link.sh`.

## Cost

None.

## Attempt to break it

An independent tester only reran the script, which passes.
