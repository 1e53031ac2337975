# One rank of MPI

## The problem

Most models are linked to MPI, even when they run as one process. Debian's LAMMPS is, and so is anything that writes with PnetCDF or parallel HDF5.
None of them got past `MPI_Init` in the jail. An ensemble needs no second rank, because its jobs fill the cores.

## The options

| option | |
| --- | --- |
| Let the real library start, alone | Not built. For `MPI_Init` and `MPI_Finalize` alone, Open MPI 4.1 makes 14,900 system calls, opens 105 sockets and 3,500 files of `/sys`, and starts a daemon. MPICH 4.0 makes 5,800, with 306 sockets. The jail would need a network and a model of the hardware. |
| Ask the lab to link a serial stub | That is a new build, which Debian's programs and a lab's libraries do not have. |
| Answer MPI's calls in the jail's kernel, in Go | Not built. It needs no compiled file. But datatypes and queues would become trusted code and hostile state, and each call would cost a stop of 11 µs. |
| **Our own library under the real names** (0e44f1c) | The same program makes 64 system calls. The library is only more of the lab's code, so nothing new is trusted, and a change to it changes no build that was added before. |

It has 242 calls, in 1,300 lines of C. The source is compiled against each library's `mpi.h`, so no constant of theirs is written by hand, except Open MPI's numbers for Fortran's handles.

**How it gets to the lab.** twinstep builds with only Go, and a lab's machine may have no compiler. So the three libraries are in the repository, compiled (250 KB).
CI compiles them again and requires the same bytes. They are linked without the C library, so they ask for no version of it.

**Calls that it lacks.** The dynamic linker wants every imported symbol at the start, and `mpi_f08` alone imports hundreds that a model never calls. A fixed list of stubs would
fit only one version of MPI. So `mpi.Replace` reads the symbols of the library that the lab has, and gives ours a new symbol table. Each
missing function gets a stub that reports its own name. The same step makes the profiling names and Fortran's many spellings, so the C source has each call once.

**Fortran.** MPICH's binding calls only the C interface, so it is kept, and `mpi_f08` with it. Open MPI's reads the insides of its objects, so we replace it. A string of letters
describes each call's arguments, and one function converts them. Open MPI's library for `mpi_f08` is built on that binding, and is kept.

## How we know that it is right

A C program and a Fortran program (with `mpif.h`, `use mpi` and `use mpi_f08`) run with each real library and with ours, and must print the same. The C program includes 300
random nested datatypes. LAMMPS, GROMACS and miniWeather, in C++ and in Fortran with PnetCDF, wrote the same data files with ours as with Open MPI.

The comparison found no mistake in ours, and three in the real libraries. In each case the other real library agrees with ours and with the standard.

| with one rank | |
| --- | --- |
| MPICH 4.0.2, `MPI_Allgatherv` | ignores the offset |
| Open MPI 4.1.4, `MPI_Alltoallw` | does not put the data at the offset, which is in bytes |
| Open MPI 4.1.4, reading a view with gaps | lost the file's last value |

A model that meets one of these gets another answer in the jail, and the comparison with a run outside shows that.

## What it does not do

- Several ranks, graph topologies, intercommunicators, `MPI_Accumulate`, `MPI_Reduce_local`, attributes made in Fortran, and MPI 4's large counts. Each ends the job with its name.
- Threads may call it only one at a time. `MPI_Init_thread` says so, with `MPI_THREAD_SERIALIZED`.
- An error ends the program even under `MPI_ERRORS_RETURN`, except for errors on files.
- An executable with MPI linked in statically keeps the real one, and fails at its first socket.
- Only Debian 12's Open MPI 4.1 and MPICH 4.0 were tried. Open MPI 3 to 5, Intel MPI and MVAPICH claim the same interfaces.
