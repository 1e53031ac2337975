# The clock jumps only when nothing but time can change what the job does

## The problem

Five places moved a job's clock ahead, each by its own rule. Any standstill took 10 µs if a timer was set. A full queue, a spin that changed no memory and a lane
in which all slept each skipped to the next timer. A system call took no time at all.
So `timeout` ended good runs ([jail-3](bugs/b2-jail-3-timeout-ended-a-quick-mpi-run.md), [jail-8](bugs/b2-jail-8-a-full-queue-fired-the-timeout.md)),
and a loop that polled never saw a second pass ([jail-6](bugs/b2-jail-6-polling-stopped-the-clock.md)).

## The rule

What a program does takes no longer than on a fast machine. The clock jumps only when nothing but time can change what the job does. It is in `kernel/time.go`.

| | on the job's clock | on a virtual EPYC |
| --- | --- | --- |
| a system call | 100 ns, shared among the threads that are ready | 206 to 615 ns |
| a test or probe of MPI | 20 ns | 24 to 61 ns |
| a message, with its call | 250 ns | 195 ns (Open MPI) and 548 ns (MPICH) for a barrier of two ranks |
| a pass of a spin | 10 ns | 31 ns |

So a model that does nothing but exchange empty messages can still see time pass somewhat faster than under Open MPI.

The clock jumps if every thread waits, or repeats itself. Threads repeat themselves if their memory and registers are the same at two looks, and if in between no
time has run out, and they have read no clock and made only calls that change nothing. With no time to jump to, such a job fails by name.
Before a jump, pending signals are delivered and full queues grow.
A sender that waits for memory might not wait at home, so it goes on unless the program waits for that send. Time then passes only while a rank sleeps, and a signal to a rank fails the job.

## The options

| option | why not |
| --- | --- |
| Compare only memory, as the test for spins did | A count in a register is progress. A spin of 32 million passes, a second at home, took an hour. |
| Run fast for sleeps, and never for timers | `sleep 8; kill` is a watchdog too. Not built. |
| Run fast while the rank that is polled sleeps | A master that naps between probes would bring jail-3 back. Not built. |
| Look after every 40,320 polls | Built first. A poll through a sleep of 0.5 ms took 25,000 standstills in place of 50, and a test's trial 20 s. Looks now begin after 120 polls, or one for each 128 KiB, and double. |
| Fail at once when a queue lacks memory | A large send to a rank that sleeps gave right answers. Not built. |

## The cost

A loop that counts its polls cannot be told from a model that polls in each time step, so it waits out a sleep call by call. With system calls that takes
hundreds of times as long as at home, where it never ended before. With MPI it would have been 500 times slower than before. So after 4,096 tests in a row have found
nothing, our library answers a growing share by itself, and reports their number. A program that was added with an earlier release lacks that until it is added again.
It asks again as soon as a message has come ([sleeps-1](bugs/b2-sleeps-1-a-probe-denied-an-old-message.md)).
Threads that count their spins beside a sleeper spin through the sleep too, except libgomp's ([sleeps-2](bugs/b2-sleeps-2-naps-beside-openmp-threads.md)).
