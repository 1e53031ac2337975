# A submission does less for each job, and does it on all cores

## The problem

On 1,000 workers, a batch of 40,000 jobs was logged 1.5 to 2.4 s after `submit`, and half of the machines had a job about a second later. A million jobs took 28 s, and 2 GB on one node.
All of it was one chain: read the file, send it, check it, and log it, 2,048 jobs to a round of the log.

Profiles of a million jobs, on three cores that were shared with other work, showed where. That run took 38.5 s. A second for a million is a microsecond for a job.

| | before | after (1e780f1e) | |
| --- | --- | --- | --- |
| client: look for keys and tokens in the jobs | 4.5 s | 0.4 s, on all cores | It matched 40 patterns of file names against an empty name, for each job. |
| client: read the file | 4.9 s | 1.7 s, and 3.8 s on all cores | The work is no less, but the lines are decoded side by side. |
| client: make the request | 1.8 s | 0.9 s | It no longer hashes small inputs, which the node hashes anyway. |
| node: decode and weigh the request | 2.3 s | 1.9 s | The code is the same. |
| node: check the jobs | 6.5 s | 3.5 s | Each input was hashed four times, and looked up in two large maps. |
| node: ask the program for the sizes | 2.6 s, on all cores | 1.0 s, on all cores | The answers went through a mutex into one of those maps. |
| each node: apply the entries | not profiled | 4.5 s | Unchanged. Pebble's flushes and compactions take 3 s more, on other cores. |

## From `submit` until it returns

Three nodes and the command shared those three cores. The builds took turns, three times each.

| | before | all but the last change | with eight entries to a round of the log |
| --- | --- | --- | --- |
| 40,000 jobs of a native step function | 2.4 to 2.8 s | 2.1 to 2.4 s | **2.0 to 2.2 s** |
| 40,000 jobs of the built-in model | 1.6 to 1.7 s | 0.8 to 1.0 s | **0.8 to 1.0 s** |
| 200,000 of those | 7.2 to 7.5 s | 4.1 to 5.5 s | **4.3 to 5.1 s** |
| a million, one run | 38.5 s, and 1.95 GB | | **24.5 s, and 1.43 GB** |

Sharing a round gained little here, since the cores were full and the nodes had no distance between them. It makes 3 rounds of 20 for 40,000 jobs, and each round is a sync and a round trip or two.
We could not time it with a delay, since this kernel has no `netem`. Each entry still has 2,048 jobs, so the ledger's lock is held no longer than before.
An entry that does not begin where its batch has got to changes nothing, so a submission is still all or nothing whichever entries are lost.

From the last entry to the first grant took 0.3 s, with three real workers. That is the admission test: a node sets it, and a worker fetches the program and sits it.

## The roofline, and what stands in the way

**40,000 jobs.** A native step function is asked for the size of each job's state, in the jail, and that takes 50 µs: a third to run and stop the process, a third to restore its kernel's state, and a third to set back its memory and registers.
That is 2 s of one core, and it is the difference between the first two rows. On a node of eight cores we expect 0.3 s for it, 0.4 s for the rest and 0.3 s for the admission, so about a second in all. That has not been measured.
To restore the kernel's state only after a system call would save that third, which is about 0.1 s of a night, and we left the jail alone.

**A million jobs.** The aim was 6 s, and it is missed. The three nodes and the client take 52 s of processor time, and about 14 of those are one after the other on this machine.
Applying is a third of that. Every node decodes each job, encodes it as a full record, and gives Pebble two keys for it. To get to the 3 s of parsing and syncing 122 MB,
the ledger would have to keep jobs that have not started as the blocks in which they came, and make a record only when one starts. That changes what is stored, and every reader of it.

| option | |
| --- | --- |
| Start jobs before all are logged. | Not built. A batch with a bad job would no longer be refused whole. |
| Log a few jobs first, so that the admission overlaps the checks. | Not built. It would save about 0.4 s, but workers would see an input of a batch that may yet be refused. |
| Find jobs with the same input only among neighbours. | Not built. It would spare a map, and ask a slow program about the same few inputs again and again. |

## Fetching the program during the submission

**This gained nothing, so it is taken out again** (e1e47c00). The text below is of the design as it was.

On 1,000 workers, the median machine had its first job 1.2 s after the batch was logged, and `timeline` called that the admission test. The nodes' counters showed that it was mostly the program: 767 kB for each worker is 260 MB from each node, which took 0.6 s or more.
A worker then needs 0.15 to 0.2 s to start a process and load it. The test itself takes 3 ms.

So a node that takes 1,000 jobs or more tells all nodes the first job's program, and idle workers fetch and load it (84ac22f7). They get nothing of the jobs, so a submission is still all or nothing.
An independent attempt to break it, by reading, found no broken promise. It noted that up to four programs may be loaded at once on an idle worker, with no memory counted for them.

| `calm`, in seconds from `submit` ([the runs](runs/the-night-with-an-early-program.md)) | the batch is logged | the median machine has a job | the mean core is idle at the start |
| --- | --- | --- | --- |
| no early fetch (a0b6ae58) | 1.4, 1.6 | 2.7, 2.7 | 2.5, 2.7 |
| all nodes send at once (84ac22f7), on other hosts, which were slower | 2.3 | 2.6 | 2.3 |
| the node that has the batch sends only after its checks (51e0d29e), on the first row's hosts | 2.8, 2.1, 2.7 | 3.1, 2.5, 3.1 | 3.0, 2.5, 3.0 |

From the last entry to the median machine's job now takes 0.3 s, where it took 1.2. But the submission takes longer by as much, or more.
We had guessed that the nodes' cores and links were idle during it. The node that has the batch has neither to spare. When it sent at once, its cores were full, and the checks ended at about 1.4 s.
When it sent afterwards, its entries crossed the link beside 340 downloads, and the log all but stood still until those had ended. We had seen that risk, and took it without a measurement. On one machine there is no link to fill, so every trial there showed only the gain.

| option | |
| --- | --- |
| Compress a program for workers. | Not built, and the next to try. `gzip` makes 333 kB of 767, which would save about 0.35 s, and more on thin links. |
| Leave out the workers of the node that has the batch. | Not built. Two thirds of the fleet could start 0.9 s sooner, unless the leader's full link holds up the log in the same way. |
| Send a program to all workers when it is added. | Not built. It would only move the cost out of the timed night, and volunteers would fetch programs that nobody runs. |
| Restore a process's kernel only after a system call. | Not built. It is a third of the time for the sizes, which keep five or six of a node's eight cores busy for 0.6 to 1 s. |

The last check of a download now lists a large batch in six parts at once (994784de), since a node took over 0.4 s on one core to list 40,000 jobs. That shows no clear gain either: the download took 0.7 to 2.5 s, against 0.8 and 1.2.
