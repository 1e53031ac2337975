# Our MPI gives other answers than a real one in some rare cases

Ids: b2-known-21
State: fixed in part
Found by: a review of the problems that were known at 88c8937c

## How it showed

Members differed from a native run in the count of a read past a file's end, the gaps of a view, a stride of -1 byte, and the true bounds of a datatype with an empty part.
What a Python rank has printed is lost when another aborts, and lines that are printed in pieces can mix.

## Cause

Jobs use our own MPI. In these cases the standard leaves the answer open, or real libraries differ. A rank has no terminal.

## Fix

MPICH's [true bounds](break-last9-1-true-bounds-of-empty-datatypes.md) are now given. With Open MPI, that stride is refused.
Still open: the count, the gaps, Open MPI's bounds for a datatype with no data, and the printing.

## Test

`mpi-negative-stride.sh` and `mpi-true-extent-of-empty-datatype.sh` in `check/bugs/fixed` pass. `mpi-count-past-end-of-file.sh` and `mpi-gaps-of-a-view.sh` in `check/bugs` are expected to fail.

## Cost

With Open MPI, a stride of -1 byte is no longer supported.

## What else was tried or weighed

The review proposed to fail by name in the other cases, and to give Python's ranks unbuffered output. Neither was built.
