# Ranks run in parallel, and meet at standstills

## The problem

Labs call `mpirun -np 4` from their scripts. Two workers with different numbers of cores must get the same states, and a referee with one core must get them too.
The program may be hostile. If it could see anything of the schedule, it could have an honest worker convicted.

## The decision

Each rank has a lane, and lanes share only bounded queues, one for each ordered pair. A rank can wait for a message or for room, but cannot ask whether there is one yet.
That is a Kahn network, so the state in which no lane can move is the same under any schedule. Everything else happens in that **standstill**, in one goroutine and in the order of the ranks.

| choice | the other way, and why not |
| --- | --- |
| An exchange is a system call, and Go copies the bytes. | Rings in shared memory took 3 µs for a halo in a spike, against 19. But a program that looked at a ring gave four traces in six runs. |
| Queues hold messages, and the kernel matches tags. | With queues of bytes, a receive needs one stop for the header and one for the data. |
| Only exchanges, `brk`, and anonymous `mmap` and `munmap` are private. | The plan also had files that one rank alone has open. Mappings, links, inherited descriptors and `stat` by path would each have needed a rule, and a mistake convicts the honest. |
| Buffers that overlap make an exchange wait for standstills. | To fail by name was the first plan. But real programs post receives whose rooms overlap, though their messages do not. |
| A receive from any rank sees what the last standstill left, oldest first. | Lowest rank first would let rank 1 starve the others. To wait for a new standstill at each call would run a master's workers one at a time. |
| A step's budget is cut into slices, which grow by a quarter while no call is answered. | Without them, a rank that reads a file while the others compute makes one call in each step. |

Private calls are answered by a type that has no pointer to the job, and whose address space loses its file system between standstills. They never fail: whatever is unusual waits.
A fault, such as a growing stack, is handled when all have stopped, but makes no standstill. The process may then be in a copy of its code, which no other lane may see.

## Figures

`BenchmarkRanks` in `jail/whole` alternates runs in the jail with `mpirun -np 4` of Open MPI, on the same four cores. It includes fingerprints, but no digests or checkpoints.
Native times include Open MPI's start. All figures are from virtual machines on AMD EPYC.

Only LAMMPS was measured on a quiet one: 6,912 atoms for 2,000 steps, with a call every 0.13 ms in each rank. Each row is two pairs of runs, so differences under 10% are noise.

| a rank and its thread | a core spins for | seconds | times native |
| --- | --- | --- | --- |
| are free to move | 0.3 ms | 7.12, 6.49 | 2.13 |
| stay on a core while calls are frequent, as a job with one lane does | 0.3 ms | 5.22, 5.32 | 1.59 |
| also avoid a core on which another rank stays | 0.3 ms | 5.08, 5.39 | 1.49 |
| **the same: our choice** | **20 ms** | 4.80, 4.63 | **1.27** |
| are pinned for good | 0.3 ms | 4.61, 4.75 | 1.28 |
| are pinned for good | 20 ms | 4.65, 4.59 | 1.20 |
| are pinned for good, and steps have no slices | 20 ms | 4.59, 4.65 | 1.21 |

To pin for good gains about 2% more, but two jobs could then share a core for ever. The variants were switches of a line each, and are not kept.

The rest is from a busy machine, where native runs of one case took from 1.7 to 7.4 s. **So the aim of 1.3 is not shown for miniWeather, and MITgcm misses it.**

| case | seconds in the jail, and natively |
| --- | --- |
| miniWeather, 400 x 200, a short run, in the calmest minute | 1.65 and 1.96; 1.86 and 1.72 (pinned for good, with shorter slices). Our choice took 1.57. |
| miniWeather, a longer run | 6.9 and 4.6; 8.6 and 4.9; 7.5 and 4.6; 8.7 and 4.4. Three earlier sets gave 0.7 to 0.9 times native, whose runs were disturbed more. |
| MITgcm's gyre, tiles of 124 x 124 | 16.2 and 10.3; 18.2 and 13.8 |
| MITgcm's gyre, tiles of 31 x 31 | 9.8 and 3.8 (pinned for good) |
| a loop of `MPI_Sendrecv` of 1 KiB, with 7 µs of work | 3.7 to 5.8, and 1.3 to 1.8: at best 16 µs more for each exchange (pinned for good) |

That last figure is the limit of this design, since an exchange is a stop. A model that exchanges every *t* takes at least 1 + 16 µs / *t* times as long. The small gyre makes a call every 20 µs.

At first every answered call set the slices back to the shortest. miniWeather, whose rank 0 prints after every six exchanges, then had 5,030 standstills. It has 2,060 now that only calls in a row shorten them that far.

Jobs without ranks are no slower. In three alternating pairs, before and after: 120,000 calls of `dd` took 1.9 to 2.7 s and 1.8 to 2.6 s; 300 processes took 1.5 to 1.8 s and 1.5 to 1.6 s.

## What went wrong

- We gave the lanes of one core a single allowance of time. In a trial, a rank that computed for ever then used all of it each time, and `mpirun` never got to kill it. Each lane now has its own.
- We guessed that a core need spin only for the length of an exchange. Ranks wait for each other much longer than that, and an idle virtual core is slow to wake.
- Ranks get the launcher's own streams, since pipes would cost three standstills for each line. An independent check showed that `>/dev/stderr` in a rank then truncated the script's log, and that `mpirun` did not wait for a rank's children. The kernel now makes up for both.
- `Restore` counted the bytes in the queues only in the spare copy that it checks. The restored queues then doubled until the job ran out of memory. The first run with random restores found that.
- Our first fuzzer of schedules missed two of five mistakes that we planted: overlapping buffers, and a receive from any rank that takes a fresh message. Random messages seldom race. It now stages each race, and all five are found.

## What is left

- Ranks that poll or loop for ever are not recognised, and run to the job's bound on steps.
- A trial has no meters, and so no slices. While one rank computes without waiting, another gets one call answered in each tenth of a second.
- Threads within a rank still take turns, and each wait at a futex is a standstill.
