# A standstill fetches the sends that MPI holds back

## The problem

[Our MPI](mpi-library.md) holds an `MPI_Isend` back until the rank next waits or tests, so that an exchange of halos is one system call. The standard allows that, but real libraries send at once.
An independent check wrote a rank that sends and then sleeps. Its receiver gave up after two seconds, which it never does natively, and the job ended with status 0.
A sender that polled for its receiver's file never ended.

## The options

| option | |
| --- | --- |
| Send at once. | Not built. MITgcm's solver would make seven calls or more for each iteration, in place of three, and [calls are most of its cost](cost-of-an-exchange.md). |
| Have the library wrap `sleep`, `access` and their kind. | Not built. No list is complete, and a rank that computes calls nothing. |
| Fail a rank that makes another call while it holds a send. | Not built. Models print between `MPI_Isend` and `MPI_Wait`. |
| **The library shows the kernel its list, and each standstill makes those sends.** | Chosen. It adds one call to `MPI_Init`, and none to an exchange. |

Whatever could show that a message is late needs a standstill: a sleep, a file, or a test. A standstill is the same under any schedule, and the sends keep their progress in the rank's memory. So a restore changes nothing.

A step can end between any two instructions of the library. So it counts an entry only after it has written it, and sets the count to zero before it reads the list back.
The lane notes which process owns the list, since a forked child has a copy.

Both programs of the check now print what they print natively. Programs that were captured earlier keep their own copy of the library, and behave as before.

## The clock

Exchanges did not move the clock, and a reading of it takes as little as 10 ns. So a loop of `MPI_Allreduce` that waited for a time needed up to 100 million rounds for each second.

An exchange now takes 250 ns. It really takes about a hundred times that in the jail. But a clock that is faster than the one at home makes a model stop early at its limit on wall time, with no failure.
So the figure is below the quickest that we saw natively, which was 344 ns for a round of two ranks of Open MPI. A loop of 20 ms made 58,134 rounds there, and makes 39,962 on four ranks in the jail.
Such a loop ends after about as many rounds as at home, but each is still far slower.

## GROMACS

Its trajectory on four ranks differed from a native run's, and we suspected our MPI. That was wrong. Its kernels use `rsqrtps`, which the jail [computes exactly](approximate-instructions.md).
With the machine's own instruction, the jail gives the same `confout.gro` and `ener.edr` as Open MPI does (a box of water, 200 steps, `-reprod -dlb no -notunepme`).

`program check` already said so. It then refused the run for `md.log`, `state.cpt` and `stderr`, which describe the host and its timing. Its advice named only the first file, so each further one cost a whole comparison. It now names up to five.

## Left as they are

A directory still has one link, and `du` still counts holes. To count a directory's links, each `stat` would have to list it, and the names in a lab's directory would then travel with the program.
The blocks of a file differ between real file systems too, so no answer equals every native run.
