# A third independent test of the clients

The tester wrote none of the code. The part was the lab's commands, the Python client, the HTTP API, receipts, and whether a lab's programs give their own answers in the jail.
Everything ran on unchanged programs, as separate processes. The commits were 00d50eb, 560e782 and 6851252.

## The finds

All were found on 00d50eb. Each has a script, which showed it in three runs of three (clients3-22 in two of two) and passed with the trigger left out. (Two scripts each could not tell once, and were made steadier first.)
The last column is one more run of each, on 6851252.

| id | what goes wrong | on 6851252 |
| --- | --- | --- |
| clients3-14 | While a batch waits in a convicted worker's backlog, `submit --out`, `results --out`, `exec`, `receipt` and `verify` exit 0 on its wrong outputs. | passes |
| clients3-20 | After a Ctrl-C while `exec` saves, the next night has no link to those outputs. An alarm never reaches it, and `report` says yes. | shows |
| clients3-4 | A download hands over an output that has got an alarm since it began, and exits 0. | shows |
| clients3-9 | Python's `download` with `partial=True` hands over recalled outputs with no word. | shows |
| clients3-15 | `report` says yes of a Fortran night that ignored last night's restart file, and of a night that was built on one that did. | shows |
| clients3-21 | `verify --program` passes an output that a link or a flag file has changed. The receipt has no trace of either. | shows |
| clients3-5 | `exec` drops the standard input of a model that first asks `fstat` whether there is one. | shows |
| clients3-1 | A job silently runs in the C locale, so text that is not ASCII gives another answer. | shows |
| clients3-2 | `PWD` and `USER` are silently empty. | shows |
| clients3-3 | A repeated `exec` keeps its old outputs after a new variable that a library reads, a new file in the home directory, or one in `/tmp`. | shows |
| clients3-6 | After `program add heat -- python3 -m heat`, a job with no `args` runs a bare interpreter, and is accepted. | shows |
| clients3-10 | `~/data/FILE` is missing if the model writes in `./data`. So is `~/../common`, and `~/FILE` can be `./FILE`. | shows |
| clients3-16 | `touch` on a given file is ignored, if that is a saved output or the date is 1970. | shows |
| clients3-18 | Python's `dataset` gives one member's variable, or its axis's units, to all. Only Debian's xarray was tried. | shows |
| clients3-17 | `submit` sends a token that lies in a given folder. | passes |
| clients3-8 | `~colleague/FILE` does not exist. | shows |
| clients3-11 | A variable that is set and empty is unset in a job. | shows |
| clients3-7 | The same `submit` is refused once the same `program add` has been repeated. | shows |
| clients3-12 | `verify` passes one job's file in a subfolder of another job's output. | passes |
| clients3-13 | Five rarer calls get a silent answer that is not Linux's. | shows |
| clients3-19 | The output of a job called `.twinstep-lock` is saved and then deleted. | shows |
| clients3-22 | In an ensemble of over 3,600 that seeds itself from the clock, members are silent copies of each other. | not run |
| clients3-23 | For a lab that is not root, read-only folders and shared files seem writable. | not run |

The fixes of 12, 14 and 17 were read. Only that of 17 was attacked: a node's configuration is refused by `submit` and by Python. A `.netrc` with a password is still sent by both, as its file in journal/bugs
says of names, though `exec` refuses it.

## What held

- **Clients under faults.** Three nodes and four workers, one of them a liar, ran for 12 minutes on 00d50eb and for 10 on 560e782. There were 221 faults: a node killed (65), all nodes killed (36), a node frozen for up to 11 s (59),
  and a worker killed (29) or frozen (32). No node was cut off, and no disk was harmed. Five clients ran meanwhile: two chains of `exec` in which a member needs a cure (324 nights, 138 runs killed or interrupted), a chain of `sweep --after` and
  `submit --out` with a receipt for each night (535 nights, 88 runs killed), Python, and curl (564 batches, 1,692 reads of a priority just confirmed). The tester's own checker compared about 8,700 outputs with native runs.
  It found no wrong or changed result and no stale read, and only the liar got a verdict. In the second run one output was spoiled on purpose, and the checker reported it.
- **The jail.** About 130 members in Python, NumPy, SciPy, netCDF, pandas, C, C++, Fortran, Rust and Perl were compared with native runs. Apart from the finds and the small differences below, each gave the same files or failed by name.
  A withheld variable that is passed straight to a system call fails the job by name.
- **A job that runs twice for its files' times,** on 560e782, with OpenMP, clocks and random numbers: one ensemble of five. A lie in the second run was named at its exact step.
- **Ten commands with a full disk as their output.** Each that had something to print exited 1. A dozen odd calls of the API were refused or harmless.

## Small differences, seen once and with no script

A file has no time of access or of birth. A directory has one link. `getcwd` succeeds in a removed directory. No descriptor is closed at an exec. `/dev` and `/proc` are not directories. `ru_maxrss` is zero.
After a cure, `exec` still counted the cured member among the missing in its last message.

## Leads that there was no time for

- Go's `WriteOutput` says nothing of a recall, by the code.
- Two smaller batches of one program can share their clocks' seeds too, by the code, as in clients3-22.
- A member that asks for a file below a directory that the lab may not read failed by name, and the cure did not help. That was seen once.
- `sweep --after` leaves out a member whose retry is still running, by the code.
- After `program add` has brought a lost program back, the `submit` that should bring a lost input back seems to be refused, as in clients3-7.
- A check that outlives its job holds up its own batch, but by the code not those that were built on it.
- Python's client does not learn the addresses of a cluster that has grown, so an old token cannot fail over to the new nodes.
- Not tried: the Go package apart from the command line, Snakemake (only read), Slurm, MPI, `--function`, and any locale but C.UTF-8.
