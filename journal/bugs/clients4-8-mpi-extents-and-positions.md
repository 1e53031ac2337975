# Our MPI had other extents and file positions than the real ones

Ids: clients4-8
State: fixed, but for faults of the real libraries
Found by: an independent tester of the clients, on 50c21cca

## How it showed

An hvector of doubles with a stride of 12 had the extent 20, and 24 in Open MPI. After a read past the end of a file, the next write landed elsewhere. That was one of the two in [clients2-9](clients2-9-newer-calls.md) that had been seen once.

Of 3,000 random datatypes, 507 then had other bounds than in Open MPI 4.1, and 83 than in MPICH 4.0. The shared position, and that after `MPI_File_iread`, differed from MPICH's too.

## Cause

One rule served for both libraries, which differ.

## Fix

Each of our libraries rounds extents, ranks resized bounds and moves positions as its real one does. For Open MPI, that is its usual reader, OMPIO. All 3,000 now agree with MPICH, and all but 5 with Open MPI.

## What is left

These are not copied, since they are faults of one version, or undefined:

- Those 5 have a stride of -1 byte, which Open MPI takes for no stride. Such a vector now fails the job by name.
- After `MPI_File_read_all` past the end, OMPIO counts bytes that it has not read.
- The gaps of a view that were never written are undefined. MPICH and Open MPI's ROMIO left bytes of 255 in them. OMPIO left zeros, as ours does. That was the other difference in clients2-9.

## Test

`TestItAnswersAsTheRealLibrariesDo` has `odd extents` and `short reads`. Both differed from both libraries without the fix. The tester's script passes, and is `check/bugs/fixed/mpi-unaligned-stride-and-append.sh`.

`check/bugs/fixed/mpi-negative-stride.sh` has the stride. `check/bugs/mpi-count-past-end-of-file.sh` and `mpi-gaps-of-a-view.sh` show what is left, and are expected to fail. Each passes with `CONTROL=1`.

## Cost

Add a program again if it has such types or reads.

## Attempt to break it

An independent tester, on d7e9bb40, compared 3,000 random datatypes of its own with both libraries. None that agreed at 50c21cca differs now, but 119 differ from MPICH and 31 from Open MPI: [break-jail8-6](break-jail8-6-empty-datatypes.md). For the positions, it only reran the script.
