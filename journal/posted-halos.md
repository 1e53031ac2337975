# One call for a halo whose receives are posted first

## The problem

ROMS took over four times as long on four ranks as with `mpirun`. We counted the calls of its upwelling case (41 x 80 x 16, 144 time steps, 2 x 2 tiles, a record of output in every 72).
Each rank made 232,500 exchanges, and the first also made 22,200 calls on files, for NetCDF's buffer of 8 KiB.

ROMS exchanges a halo with `MPI_Irecv`, `MPI_Irecv`, `MPI_Send`, `MPI_Send`, `MPI_Wait` and `MPI_Wait`. That was four calls. [Our MPI](mpi-library.md) held back only sends that do not block, and read ahead only for `MPI_Recv`.

## The decision

| change | |
| --- | --- |
| A send that blocks is copied and held back, if it has at most 64 KiB and a receive from the same rank is posted. | A rank that hands out work and then computes looks the same. So once a standstill has had to fetch a send, the next 256 go at once. |
| A call also waits for the posted receives for which the program has twice waited next. | These are the habits by which it reads ahead. A wrong guess is given up at a standstill. |

A halo is now one call in each direction of the grid. No fewer will do, since the second needs the corners of the first.

| | exchanges of a rank | seconds in the jail | natively | times native |
| --- | --- | --- | --- | --- |
| before | 232,500 | 43.6, 24.2, 34.3 | 6.0, 5.5, 5.5 | 4.4 to 7.2 |
| with both changes | 94,900 | 17.4, 14.7, 17.3 | 5.4, 5.6, 5.7 | **2.6 to 3.2** |

On three ranks in a row, the outer ones went from 94,500 exchanges to 48,700. That is the first change by itself, since they have one neighbour. The middle one went from 186,400 to 50,700.

Each time is from a run like `BenchmarkRanks`'s, in turn with a native run, on four virtual cores of a machine whose other 28 were overloaded. The host took 4% of their time in the set with both changes, and 10% in the set before. So the gain in time is rougher than that in calls.

An independent attempt to break it ran 1,500 halos in the jail, with habits broken at random, and found no wrong value and no hang.

## What stands in the way

**ROMS on this grid still misses the aim of 1.3.** A rank computes for about 40 µs between two calls, and an exchange among four ranks takes 44 µs on quiet cores. So this design needs at least about twice native here:
4 s of the model, 4.2 s of exchanges and 0.6 s of calls on files, against 4.6 s and Open MPI's start. Tiles with ten times the cells make the same number of calls.

A profile shows the rest. The ranks compute for a third of the time. Whenever the host takes one core away, for up to 10 ms, all others spin. Standstills and queues are under a tenth of the parent's work.

Only [rings in shared memory](rings-and-parallel-threads.md) would remove the stops.
