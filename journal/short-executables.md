# Why short jobs of an executable were slow

## The problem

Two workers of four slots ended 35 to 50 trivial jobs a second. That is 80 ms of a slot for a run of 11 ms. At 11 ms they would end 360.

There were three causes, and one root. An executable's size is its *limit*, which is at least 64 MiB, so every rule for large jobs applied to one that prints a line.

| cause | how it showed | change |
| --- | --- | --- |
| A worker forced a collection of garbage before each run and each answer. | Go's collector and scheduler took more of a profile than the runs. | For an executable it waits until 32 MiB have been allocated. |
| A delivery counted as a huge answer until the log had it, so a worker made one for each round trip. | The cluster used one core, and hundreds of jobs had both roots and no output. | An answer that needs no replay stops counting once it can be sent. |
| A trace of 2 KB kept 350 MB of disk until its job closed. | A worker with 20 GB never held over 50 attempts, and ran two or three. | The commitment gives the file's size. A run too short for a checkpoint keeps four times that. A lie gains only what a claim of more disk would. |

**Our wrong guess** was that the disk was the limit once the collections had gone. Freeing it gained nothing (25 s, then 30 s for 1,500 jobs) until deliveries were mended (10 s).

## Figures

All of `exec` for 1,000 members, on a new cluster each time. The builds took turns, on eight cores that other work kept busy.

| build | three runs, in seconds |
| --- | --- |
| all three changes | 13.1, 6.9, 7.4 |
| without that to collections | 31.1, 20.4, 13.5 |
| without that to deliveries | 22.9, 20.6, 21.9 |
| without that to the disk | 11.9, 9.3, 8.9 |

So the last is within the noise here. It is kept because the number of attempts that fit falls with the disk, and with a larger `--disk-mib`.
3,000 members took 13.9 s, and 20,000 took 134 s. Nothing was timed on an idle machine. Half of the processor time is now the runs themselves: two new processes, and a stop for each system call.
