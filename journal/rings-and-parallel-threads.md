# Shared rings and parallel OpenMP are left out

Two prototypes on 810e1c4c showed how a job could use several cores better. Neither is kept. Figures were measured on them, unless they are called estimates.

## Messages through shared rings

| a round trip on one core | µs |
| --- | --- |
| a plain system call | 0.23 |
| a signal within the process | 2.7 |
| seccomp's notification | 6.9 |
| ptrace, as the jail uses it | 13.7 |
| spinning on shared memory, on two cores | 0.34 |

The quickest stop that shows no schedule is twice as quick as ours. Only messages with no stop reach the roofline.

| | with stops | with rings |
| --- | --- | --- |
| `MPI_Sendrecv` round four ranks | 44 µs | 1.3 to 2.3 µs |
| MITgcm, 62 x 62 x 15, on four ranks | 2.8 times native, with 438,000 stops | 1.26 times, with 2,800 |

The model's output was the same, but its states differed between runs. A sound design would let no step end inside the ring's code, and the referee's check would make today's call, so that no honest worker is blamed.
But hostile code could still read a ring, and so get a fine clock, which the jail promises that it lacks. Protection keys could close that, and the machine had none to try. We estimate 1,200 lines.
It would help small tiles, and not an ensemble that fills the fleet. Seccomp's notification keeps every promise, but would bring MITgcm only to an estimated 2.5.

## Threads on several cores

| design | |
| --- | --- |
| Copy each written page, and merge | Sound, and 30 to 160 times native, untuned. |
| Pages have owners, and faults order the threads | The owners would be state, and depend on which address a processor reports. |
| Speculate against the serial order | Pages cannot show that a thread did not read its neighbour's bytes. |
| Real threads, with no blame for races | Two workers could agree on a result that no replay gives. |
| Each thread sees memory as its region began, with learned ownership as a cache | Built. A wrong guess goes back to a checkpoint, so it never changes a state. |

| a region takes | four threads, split by level, against unisolated ones | split by row |
| --- | --- | --- |
| 0.1 to 0.2 ms | 1.23 | 2.3 |
| 1.2 to 1.6 ms | 1.05 | 1.27 |
| 7 ms | 1.00 | 1.06 |

It costs about 25 µs for a region, and 1 µs for each shared page. Results equalled libgomp's bit for bit, and a racy program gave one answer on one to four cores. But:

- The merge loses atomic operations: a reduction gave 218,625 for 499,500. Locks, `malloc`, dynamic schedules and output would each need a rule.
- To learn one region took 0.3 s for 360 MB. 300 regions and 8 threads would be 2,400 processes.
- Racy programs would get other results than today, and the prototype was no sandbox.

We estimate 4,000 lines, for a gain only where memory bounds the jobs of a machine and the model has no MPI. So [threads take turns](threads.md).
