# An MPI of many ranks

## The problem

[Our MPI](one-rank-of-mpi.md) had one rank, and MITgcm fixes its number of ranks when it is compiled. The jail's kernel now gives ranks queues, and one call that
sends and receives any number of messages. That call costs about 15 µs, where Open MPI needs under one. A call on a file stops all ranks.
So the library had two aims: few calls, and no mistakes, since both workers and the referee would share a mistake.

## Few calls

| choice | why |
| --- | --- |
| A send that does not block is held back until the next wait or test | miniWeather's two receives, two sends and two waits are one call. A short message is still copied at once, as the real libraries do, for programs that reuse a buffer too early. A standstill now [fetches such sends](held-sends.md). |
| A send that blocks is not held back | A rank that hands out work and then computes would keep the others waiting. [One that follows a posted receive](posted-halos.md) now is. |
| Each rank sends straight to all that need its data, with no tree of messages | A collective is one call. One that does not block also needs nobody to push it on, which a rank that waits in the kernel could not do. Above 32 KiB a reduction takes two calls, so that no rank holds every other's array. |
| A message to oneself stays in the library | One rank makes no call, as before. Requests cost it about 0.07 µs more for each call of MPI (25 million calls, on a busy machine). |
| Each rank numbers its own communicators | Ranks need not agree on a number, so `MPI_Comm_dup` is one call too. |
| Reading ahead (`ahead.c`) | See below. |
| Ranks put their runs together before a collective write, and a read takes the gaps too (`views.c`) | Four ranks wrote and read 40 MB in runs of 512 bytes in 0.46 s, against 4.2 s with a call for each run, and 0.8 s with Open MPI (one run each, on a busy machine). |

**Reading ahead.** In each iteration of its solver, MITgcm makes four `MPI_Isend`, four `MPI_Recv` and two `MPI_Allreduce`. That was six calls. The kernel cannot hand over "whatever else has come",
because that would show the schedule. So the library learns which receives follow which sends, and has the first call wait for those too. Now it is three.

To receive those messages early would have been wrong twice over: a guess could cut a longer message short, and could overtake one that a later `MPI_ANY_TAG` should get. So it only peeks, and the queue keeps the message.
The first plan was to guess any receive that follows a call. On paper, that makes a pipeline after an `MPI_Allreduce` run one rank at a time. So it expects no more from a rank than it has just sent there.

By itself, reading ahead took a benchmark of 200 steps of MITgcm's gyre from 75, 75 and 75 processor seconds to 52, 63 and 57. One run went from 3.3 to 4.0 s, to 2.3 to 3.2 s (nine each, alternating).

**We missed the aim of 1.3 times `mpirun -np 4`.** At 88e2eeda, miniWeather took 2.1 times as long, and MITgcm 2.3 on its tutorial's grid and 2.2 on one 16 times as large.
We had guessed that the number of calls would decide, so that the large grid would do well. But the cores were idle for half of miniWeather's run. A rank that spun for 20 ms before it slept, in place of 0.3, saved a fifth.
And each line that miniWeather prints makes the [slices](lanes.md) short again: it had 1,650 standstills for 1,080 exchanges. A first slice eight times as long left 580, but we had no quiet cores to time that on.

## The order of sums

There is one tree (`tree.h`), which is that of a short `MPI_Allreduce` in both real libraries. They use others for `MPI_Reduce`, `MPI_Scan` and long arrays, so equal results cannot be promised.

The plan was to explain a difference by running the job with a second tree in the jail, and excusing what that changes. We did not build it, for two reasons. A second tree often rounds a sum as the first does, while the
lab's MPI does not, and then a harmless difference stays unexplained. And in a chaotic model it changes every number, which would excuse any mistake of ours.

So the experiment runs outside. A preloaded library (`order.c`) makes the lab's own MPI gather the values and add them up along our tree. That run must then agree with the jail's.

MITgcm's tutorial showed two more things. Its ranks race for the names of their output directories, so two native runs differ in 16 file names.
And its logs hold times, which differ in every experiment, so the comparison said that the jail had rewritten constants. It now passes over what the clock explains before it says so.

## How we know that it is right

`testdata/ranks.c` makes random communicators, grids, datatypes, collectives, messages and views. Each rank must write the same as with the real library. CI runs 24 rounds on 3, 4 and 7 ranks.
We ran up to 1,200 (`go test -run RandomCalls -rounds 1200`), and 200 in the jail against Open MPI 5.0 and MPICH 5.0.
MITgcm, miniWeather in C++ and Fortran, LAMMPS, GROMACS, mpi4py and compressed parallel NetCDF-4 wrote the same data on four ranks as with Open MPI. GROMACS did so only with no jail, where both runs have the same processor.

The checks found two mistakes of ours. `mpirun` could kill a rank that had called `MPI_Abort` before it had exited, and so lost its status. And we had copied MPICH 4.0's answer for a grid of no dimensions, which 5.0 no longer gives.
Reading MPICH 5's imports found a third: it keeps Fortran's `.true.` in a variable, and our stand-in fills unknown variables with zeros. Another release could do the like again.

They also found these in the real libraries. Ours follows the standard.

| | |
| --- | --- |
| MPICH 4.0.2 | compares `MPI_UNSIGNED` as signed in `MPI_MAX` and `MPI_MIN`; writes wrong bytes in `MPI_File_write_ordered` from some derived datatypes |
| Open MPI 4.1.4 | hangs in a later call after an empty `MPI_Ialltoallv` in place; crashes in `MPI_Ialltoallw`; its own writer put bytes that nobody had given into a few of 175 files |
