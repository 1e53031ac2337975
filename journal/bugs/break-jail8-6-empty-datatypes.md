# Empty MPI datatypes have other bounds than in the real libraries

Ids: break-jail8-6
State: open
Found by: an independent tester of the jail's last fixes

## How it showed

Of 3,000 random datatypes, in which one length in six was zero, 119 had other bounds than in MPICH and 31 than in Open MPI, on d7e9bb40. At 50c21cca, 164 and 154 did.

All but 13 and 7 of those hold no data. The others that were read are structs with an empty datatype among their parts, but for one: MPICH does not pad a struct of `MPI_DOUBLE_INT` and a duplicate of it.

## Cause

Our MPI leaves an empty part out of the bounds. The real ones count where it lies, each in its own way.

## Fix

None was built.

## Test

`check/bugs/break-jail8-6.sh` is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix.
