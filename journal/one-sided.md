# Intercommunicators, and windows that the target serves

## The problem

NEMO writes its output through XIOS, whose servers are ranks of their own. XIOS 2 joins them to the model by intercommunicators. XIOS 3 also keeps its locks and registers in windows,
which it reads with `MPI_Fetch_and_op` while their owner does something else. [Our MPI](mpi-library.md) had neither, and ranks [may share no memory](lanes.md).

## Intercommunicators

A communicator now has a *reach*: the remote group, and then the local one. Messages are addressed by their place in it, and the library's own collective calls run over all of it.
So one function splits, duplicates, merges and creates both kinds, with one exchange each. The usual design has a hidden communicator for each group and relays through two leaders. With every rank on one machine that would only add calls.

## Windows

| option | |
| --- | --- |
| The ranks map one piece of memory | A program could then see the schedule, and have an honest worker convicted. |
| The jail's kernel copies between ranks, at a standstill | Not built. An access would finish while its target computes. But datatypes, operations and locks would become trusted code and hostile state, and it would need a new version of the jail. |
| A signal makes the target serve | Not built. The handler would run in the middle of `malloc`. |
| **The origin sends its accesses, and the target's library performs them when it next waits or tests** | Chosen. The kernel did not change, so no stored program or root did. The standard allows it, and MPICH does the same over a network. |

The kernel already ends a wait at a standstill if a message with the top bit of its tag has come, for `MPI_Ssend`. A rank that has a window keeps one such receive posted, from any rank.

| choice | the other way, and why not |
| --- | --- |
| Accesses to one target share a message, and so do those with requests. | At first each `MPI_Rget` had its own. A test with 20,000 of them on each rank did not end in 26 s, since each exchange carried 256 receives. |
| A batch goes out at the rank's next wait or test. | At first it waited for a flush. An independent attempt to break it put a flag with no flush, and then waited for the answer. That works under Open MPI, and hung here. |
| `MPI_Win_lock` returns with the lock. | MPICH asks for it with the first access. A program that uses the lock to guard a file works under Open MPI, and would then be wrong with no error. One that relies on MPICH's delay deadlocks, and so fails by name. |
| A reader overtakes a waiting writer, but must ask once more than the last one that did. | A strict queue deadlocks if a reader waits for another reader. With free overtaking, two readers that poll could keep a writer out for ever, since our schedule never changes. |
| A rank that polls its own window serves others at every 64th call, or when a standstill has brought mail. | XIOS 3 locks its own buffer for each field. A standstill each time would stop all ranks. |

**What it cannot do.** A target that spins on its memory, or polls a file, with no call of MPI never serves. The job then fails as any endless wait does. `MPI_Win_allocate_shared` for several ranks still fails by name.

## How we know that it is right

`testdata/groups.c` and `testdata/windows.c` make random calls, and each rank must write what it does with the real library. They also run in the jail, on random cores, with restores.
A Fortran program makes each call through `mpif.h`, `use mpi` and `use mpi_f08`. An independent attempt with 14 programs found only the hang above.

The comparison found no mistake of ours. In each of these cases the other real library agrees with ours, or the standard is plain. The tests avoid them.

| | |
| --- | --- |
| Open MPI 4.1.4 | `MPI_Comm_create` on an intercommunicator does not tell the remote group of a new order. `MPI_Scatterv` on one fails if the groups give different datatypes. `MPI_Get_accumulate` fetches wrong values through some derived datatypes. Two windows on the halves of a split get one name for their shared memory. |
| MPICH 4.0.2 | After `MPI_Comm_split` on an intercommunicator, it hangs if the first rank of a group has stayed out. |

We first blamed both hangs on collective calls in which only one group sends. That was wrong.

## XIOS

Both versions were built from their source at `-O0`, with serial NetCDF. Their `generic_testcase` ran with two ranks of the model and one server.
XIOS 2 made 11,300 standstills in a day of its test, and XIOS 3 55,700 in four time steps. All 19 variables of XIOS 3's file equal a native run's, byte for byte. Its attributes `timeStamp` and `uuid` differ.
That version aborts natively if a serial build is asked for `one_file`, so we asked for `multiple_file`. In XIOS 2, with `xios_server.exe` as a second program, a worker that lied at step 7 was convicted at step 7, twice.

**`exec` then waited for minutes in its comparison,** while two ranks spun. The test begins by timing a loop again and again, until that takes one second to within 1%. An experiment of the comparison is one step, in which
work does not move the clock, so it runs to its limit. That is still so. The same loop is most of the test's time, in the jail (4.9 and 9.5 s) and natively (5.1 and 13.3 s), so those figures say nothing of XIOS's speed.

With that loop taken out, XIOS 3 went through `exec` as two programs, and its liar was convicted at step 7 too. But `exec` exited 1, and asked for `--may-differ` for two logs, which list messages as they came.
It also said that a worker's run took 68 s, against 1.9 s outside. That worker had one slot, on an overloaded machine. Even so, **a short run of XIOS 3 is far slower than at home:** each test in vain, and each hand-over between its threads, is a standstill.

**Our first guess was wrong, but found something else.** After 4,096 tests in vain, our library [answers up to 1,020 at a time by itself](when-the-clock-jumps.md). That was meant for a rank beside a sleeper.
But each of a server's calls on a file needs a standstill, and so waited for that many passes of its clients' loop, or for the end of their slice.

The library cannot see that another rank is busy: to read the clock would keep the kernel from seeing that it repeats itself. So an exchange now says whether the job has changed in its last 60 standstills, if the caller asks.
The kernel already had that count in its state. An earlier library does not ask, so its states are the same. We did not measure what XIOS gains. The first test of this passed without it too, since its slices were tiny.

A server still overlaps little with its model, since each of its calls on a file, and each test in vain, waits for the end of the model's slice. We did not time a large grid.
