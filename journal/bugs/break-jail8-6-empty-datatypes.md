# Empty MPI datatypes had other bounds than in the real libraries

Ids: break-jail8-6
State: fixed
Found by: an independent tester of the jail's last fixes

## How it showed

Of 3,000 random datatypes, in which one length in six was zero, 119 had other bounds than in MPICH and 31 than in Open MPI, on d7e9bb40. At 50c21cca, 164 and 154 did.

All but 13 and 7 of those hold no data. The others that were read are structs with an empty datatype among their parts, but for one: MPICH does not pad a struct of `MPI_DOUBLE_INT` and a duplicate of it.

## Cause

Our MPI left an empty part out of the bounds. The real ones count where it lies, each in its own way.

## Fix

Each of our libraries counts an empty block where its real one does (`has_a_place` in `datatypes.c`). As in MPICH, a struct with no data has no extent, and a duplicate is the same type as its original.

Two sets of 30,000 random datatypes, up to four deep, were compared with both real libraries. The rules were found on the first, and the second was run only afterwards.
Before, 1,441 and 1,637 differed from MPICH, and none does now. From Open MPI, 861 and 1,478 differed, and 20 of each still do. Those have [a stride of -1](clients4-8-mpi-extents-and-positions.md#what-is-left). None that agreed before differs.

## Test

`TestItAnswersAsTheRealLibrariesDo` has `empty extents`, which differed from both libraries without the fix. The tester's script passes, and is `check/bugs/fixed/mpi-extent-of-empty-datatype.sh`.

## Cost

Add a program again if it has such types.

## Attempt to break it

An independent tester's own 600 random datatypes, half of them with lengths that may be zero, had the bounds and sizes of both real libraries. At 50c21cca, 19 differed from MPICH and 3 from Open MPI. Nothing was found.

Another, on f4b78dbc, compared 4,000 random datatypes with Open MPI, and 2,399 with MPICH, which crashed at home on the next. All sizes and bounds agreed. At 50c21cca, 87 and 155 bounds differed.
The packed bytes agreed but for one type in Open MPI. The *true* bounds still differ. Both are in [break-last9-1](break-last9-1-true-bounds-of-empty-datatypes.md). The real MPICH packed 340 types otherwise in that long run, and each as ours does when it was run alone.
