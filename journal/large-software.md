# Large software is a second blob

**The problem.** A program was one file, which each worker, node and child held in memory, so it could have 496 MiB. A script with xarray and Matplotlib opens nearly that much, and an environment has several GiB in 100,000 files.

| option | why not |
| --- | --- |
| Raise the limit | Each child holds three copies. |
| Read the bundle from disk by ranges | Every trial makes another bundle, so each `exec` would store the environment again, and evidence would carry all of it. |
| Make it one of each job's inputs | Inputs have names in the folder, and receipts, alarms and retries all have rules for them. |
| **A pack of chunks that the bundle names** | Chosen, and the only one built. |

The pack has no date of the trial in it, so a second program with the same software has the same blob. Each directory is a list of its entries, named by its digest. A job reads only
the directories and chunks that it needs, and evidence holds those of one step. What the trial read stays in the bundle for as long as it fits, so a small program is as it was.

A node reads all of the pack when the program is added. Otherwise a lab could leave a chunk out, and every worker would take that for a fault of its own disk.

**Measured once,** on six cores of a machine with a load of over 100, so the times are upper bounds. The environment had Python, xarray and NetCDF, and was padded to 5.0 GiB with random files. The second member read one that the trial had not.

| | |
| --- | --- |
| reading and hashing it at the lab | 22 s |
| upload, and the node's check | 62 s |
| all of `exec`, with a node and two workers on the same cores | 170 s |
| memory: `exec` at its peak; then, at one moment of the run, the node, a worker and each child | 1.6 GB; 1.1 GB, 0.3 GB, 0.5 GB |

That memory is for the code that the trial read, and not for the 5 GiB.

**Pinning.** Most of the time of laying out a file goes to finding its few instructions that need a remedy. So the child remembers, for each file, which functions have any, and sweeps only those for the next image.
The layout is the same to the bit, so the meters of programs from earlier releases still fit. We first remembered the remedies themselves, and Python's trial hung: some remedies hold the address at which they were found.

**What failed.** The first list of an image's `/` had the time of the lab's `/tmp` in it. On a busy machine every `exec` then made a new blob. The test of a second program found that.

**An archive of an image** is unpacked into the user's cache, and is then a root like any other.

| option | |
| --- | --- |
| Call `podman` or `skopeo` | A login node seldom has either. |
| go-containerregistry | It merges the layers into one tar. Writing that to disk, past hostile links and without root, would be our own code. Not built. |
| Make the pack from the layers, with no files | The trial and the run outside the jail need a real folder. |
| **umoci's library** | It applies layers and deletions as an ordinary user, keeps links inside, and checks each digest. |

Sites clean old files out of caches, one by one, and a model might take a default in the place of a missing one. So each use compares the names, sizes and times with those after unpacking.
The first run on a real image sent the workers a variable with a password in a URL. Such a value now counts as a key, in `--env` too.

**Not built.** An image is laid out before its process starts, so a job can load only libraries that a trial has seen, though it has them all. To lift that, a process could move to a larger image, with each late library far from the others.
Each move would copy all of its code, which we estimate at a minute for the imports of xarray. Nor does a worker keep its sweeps when the child ends, after 30 idle seconds.
