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

`BenchmarkRanks` in `jail/whole` times any script beside native runs.

## What went wrong

- We gave the lanes of one core a single allowance of time. In a trial, a rank that computed for ever then used all of it each time, and `mpirun` never got to kill it. Each lane now has its own.
- `Restore` counted the bytes in the queues only in the spare copy that it checks. The restored queues then doubled until the job ran out of memory. The first run with random restores found that.
- Our first fuzzer of schedules missed two of five mistakes that we planted: overlapping buffers, and a receive from any rank that takes a fresh message. Random messages seldom race. It now stages each race, and all five are found.

## What is left

- Ranks that poll or loop for ever are not recognised, and run to the job's bound on steps.
- A trial has no meters, and so no slices. While one rank computes without waiting, another gets one call answered in each tenth of a second.
- Threads within a rank still take turns, and each wait at a futex is a standstill.
