# A tester of the last fixes to storage

On c713481f. What was tried against break-storage2-1 to -4 is in their files. Those fixes changed no existing test. The three finds are break-storage3-1 to -3, and all are fixed.

These [earlier leads](tester-break-storage2.md) were run too. The figures are the peaks of a node that was told that it had 2 GiB, with no limit enforced.

- **`program add`.** Twenty programs of 70 MiB, four at once, took it to 1,073 MiB. One of 490 MiB is refused, but only after it has been read. Four of those at once peaked at about 1,540 MiB
  from the command line. Through the API, after twelve of the smaller ones, two runs peaked at 1,614 and 1,964 MiB, and at 1,822 MiB in turn. That is close: these calls do not wait for memory, as submissions do.
- **`audit`.** Four audits of 5,000 jobs at once took it from 73 to 158 MiB, and all ended.
- **Small submissions** beside four of 300,000 jobs were all confirmed, and waited 5 s at most.
- **A restored cluster** of three confirmed a batch. Its nodes then served nobody on empty disks, on the disk as `restore` had left it, or on one disk from before the restore.
- **A configuration on a tmpfs** is break-storage3-2.

The acceptance runs `smoke` (400 jobs) and `crashes --scale 0.05` (4,002 jobs) each passed once, with no wrong or unresolved job.

Leads that were not run: an audit of a million jobs; four programs of the full 512 MiB at once, under a real limit; the half-hour pin of blobs-5; real systemd and Kubernetes.
