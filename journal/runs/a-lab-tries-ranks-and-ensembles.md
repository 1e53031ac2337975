# A lab tries ranks and ensembles

An independent check used ranks, legs, `--keep`, gathering and the Python client as a lab would. It began on 6d57f858, and tried the fixes on d7413a24 and f39e1ead.
The cluster had three nodes, and workers with 1, 2 and 4 slots, all on one very busy machine.

The method that found most: make the first member harmless, so that the comparison passes, and compare every other member with a native run.

## What it found

| finding | what followed |
| --- | --- |
| `MPI_File_set_atomicity` was ignored. 19 of 19 records were torn, against none with MPICH. | fixed, and tried again |
| Under `mpirun >log 2>&1`, a rank that wrote to `/dev/stderr` emptied the log. | the same |
| `mpirun` did not wait for a rank's child, and did not kill the others when a rank failed before `MPI_Init`. | the same |
| `--mca mca_base_env_list` set no variable. | refused by name |
| A slip in one of two `--keep` patterns lost those files in silence. `[!a].nc` kept the opposite files. | refused by name |
| `exec` hid the warning about an instruction that only estimates. A later member differed in its fourth digit. | it warns again |
| Python's `map` dropped an empty row, numbered the later ones anew, and trimmed cells. | refused |
| A short `MPI_Isend` waits for the sender's next call of MPI. A sender that then polls a file never ends. One that sleeps trips the receiver's timeout, with exit 0. | only [documented](../../docs/mpi.md) |
| What a rank of Python has printed is lost when another aborts. Fortran's lines with `advance="no"` mix. | only documented |
| Exchanges do not move the clock: 90,000 rounds of `MPI_Wtime` and `MPI_Allreduce` took 0.07 s by it. A loop that runs for one second had not ended after 150. | open at f39e1ead |
| `status` names a missing party only while a batch runs or a worker is cloned. | open at d7413a24 |

## What held

- **Reading ahead.** A program formed habits of exchange, and broke them at random with probes, tests, synchronous sends, `MPI_ANY_TAG` and long messages. Six members equalled native runs.
  Another 60, on 2 to 7 ranks, also hashed each count of polls, each wildcard's sender and each `MPI_Wtime`. Half of those ran in legs. No workers disagreed. A reading of the code found no way for the schedule to show.
- **Other MPI:** a sparse exchange with `MPI_Ibarrier`, OpenMP within ranks, cyclic file views, `mpi_f08` under both libraries, files that ranks share or lock, two `mpirun` at once, and a task farm in mpi4py.
- **Legs** with a script, ranks and `--keep` equalled native runs, also while a node and a worker were killed. A liar was named at its step, and nobody else was.
- **Gathering** 70 members, with overlaps, files of 15 MB, a member from a retry, and a `retry` after `drop`. Another lab's batch was refused. `verify` refused another member's file.
- **Fittings.** A file with new contents and its old time was noticed. A failed comparison saved nothing, and failed again in each later command.
- **Python.** Of 36 calls, the old and new clients differed in the words or kinds of four errors, and in `timeout_s=inf`. `as_completed` rode through a killed leader.
  Ctrl-C, SIGKILL and an abandoned generator left no process.

It did not try a bucket, outputs of gigabytes, more than 7 ranks, an alarm on a gathered output, or a second kind of processor.
