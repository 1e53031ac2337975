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

## What we tried

Each fragment of a message woke its receiver, which then competed with the sender for the queue's lock. The variants took turns in one process, three times, in the order of these rows.

| MITgcm's gyre | seconds in the jail |
| --- | --- |
| as it was | 5.89, 5.01, 5.80 |
| the locks spin for longer before they sleep | 5.26, 4.07, 5.06 |
| **an exchange wakes each rank once, after its sends: our choice** | 4.98, 4.37, 5.06 |
| both | 5.24, 5.00, 4.38 |
| a rank stays on its core for 1 s, in place of 50 ms | 5.15, 4.97, 4.84 |

Our choice gains about 14%, which is little more than the noise, and the old code always ran first. It adds no mechanism. A spinning lock once took 25 s in place of 7.5, while a build shared its cores.
The other variants were a few lines each, and are not kept.

We first compared variants in separate runs, and seemed to gain 15% by not reading the thread's clock at each stop, and 35% by the longer stay. But the host's speed drifted: native runs went from 2.8 to 1.9 s in four minutes.
In those runs the old code took 3.4 times native. **So MITgcm on this grid still misses the aim by far.**

We also ran the script with a minute of model again. The benchmark reached its limit of 560 s before it printed a figure. That limit [was too short](processes.md#the-script-again).
