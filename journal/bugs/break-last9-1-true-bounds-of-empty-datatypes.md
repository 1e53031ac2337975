# The true bounds of MPI datatypes with an empty part are not the real libraries'

Ids: break-last9-1, a twin of break-jail8-6
State: fixed for MPICH, and open for Open MPI's datatypes with no data
Found by: an independent tester of the last fixes, on f4b78dbc

## How it showed

A later member asked `MPI_Type_get_true_extent` about a struct of a double and, at byte 64, an empty datatype. It was accepted with 8, and MPICH says 64. So it was at 50c21cca.

Of 1,273 random datatypes that hold data, 21 had other true bounds than in MPICH. None of 2,170 differed from Open MPI. Of those with no data, 121 of 1,126 and 308 of 1,830 differed.

Open MPI also packed two copies of one struct, whose last part is empty, as if it had no gap, against the extent that it reports. Ours follows the extent. At 50c21cca ours had the wrong extent there, and so the same bytes. No real model was seen to do either.

## Cause

Ours takes the true bounds from the bytes that a type holds. MPICH counts where an empty part lies, and Open MPI gives some empty types the largest address as their lower bound.

## Fix

For MPICH, a part counts for the true bounds whenever it counts for the others. Of 6,834 random datatypes, 376 had differed, and none does now.
With Open MPI 159 of them still differ, none of which holds data.

## Test

`check/bugs/fixed/mpi-true-extent-of-empty-datatype.sh` has the first case, and failed before.
