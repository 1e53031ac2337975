# What an exchange costs

## The problem

Four ranks should take at most 1.3 times as long as `mpirun -np 4`. [Earlier figures](lanes.md) were from cores that other work shared.
We ran `BenchmarkRanks` again at 6db983a2, on four cores that little else used, of a virtual machine whose other cores were busy.

| model | seconds in the jail and natively, in turns | times native |
| --- | --- | --- |
| miniWeather, 400 x 200, 300 s of weather | 11.62 and 9.29; 12.52 and 9.58; 11.98 and 9.01 | 1.30 |
| MITgcm's gyre, 62 x 62 x 15, 500 steps, under `perf record` | 8.85 and 3.42; 8.84 and 3.35; 7.67 and 3.58 | **2.45** |

## Where MITgcm's time goes

| share of the jail's processor time, roughly | |
| --- | --- |
| 33% | the model and our MPI library |
| 30% | stops: ptrace, and two switches of the host's processes for each call |
| 18% | waiting for another rank |
| 9% | queues and copies |
| 10% | the rest, with fingerprints and loading |

So the stops alone cost nearly as much as the model. With free queues and no waiting, this grid would still take about 1.9 times native.
Only messages with no stop could reach 1.3, and rings in shared memory [show the schedule](lanes.md) to a hostile program.
