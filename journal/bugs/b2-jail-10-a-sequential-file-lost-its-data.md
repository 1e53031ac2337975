# A sequential file kept only its header

Ids: b2-jail-10
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

After `MPI_File_set_view` with `MPI_DISPLACEMENT_CURRENT`, each write returned an error, at which the model did not look.

## Cause

That negative constant was taken for an offset.

## Fix

It stands for the byte offset of the shared position. Any other negative displacement fails the job by name.

## Test

`TestASequentialFileGoesOnAfterItsHeader` in `internal/sandbox/jail/mpi` fails without the fix.
The tester's script passes.

## Cost

None. It takes effect in programs that are captured from now on, since a program holds its own launcher and library.

## Attempt to break it

An independent tester: Three ranks changed a sequential file's view four times, with two units and ordered writes. Both of our libraries gave the bytes of real MPICH. Real Open MPI left that file empty, so it was no guide.
