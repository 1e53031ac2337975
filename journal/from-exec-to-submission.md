# From `exec` to submission

## The problem

A script that imports xarray runs for 0.85 s, and sends 1,491 files of 184 MiB. `exec` took 58 to 61 s to submit it, and printed 55 lines.
In a profile, a quarter of all processor time went on sweeping the same libraries: every run of the check has its own child, which loads the program again.

The floor is one run in the jail (1.8 s), since only a run shows what a member reads, and a few passes over 184 MiB to hash and store it (about 1 s).
A first time also needs a run in translation, to fit the steps. That is 6 s, most of it one stop for each new block of code.

## What each change gained

All figures are from eight cores that other work kept busy, mostly from one run. They are good to perhaps a third.

| change | gain |
| --- | --- |
| A sweep steps over ordinary instructions by a table. | 6.6 s to 1.9 s of processor time for 556 libraries with 297 MiB of code. It found the same 200,325 sites. |
| The search for `rdtsc` takes eight bytes at a time. | It was 3 s of the 56 s of processor time, and has left the profile. |
| `objectAt` made a slice of all libraries for each instruction. | Choosing meters went from 3.3 s to 1.6 s. |
| A submission loaded the program on the node, to learn a constant. | With the quicker load, adding and submitting went from 9 s to 4.7 s. |
| The bundle is copied once, and its two hashes run side by side. | 4.7 s to 3.1 or 3.6 s |
| The rehearsal and the comparison run beside the batch. | 27 s less before the submission |
| The inquiry tries the processor before it rules threads out. | Four runs fewer, 9 s. It had also blamed threads for a difference that came from the processor alone. |
| The fitting is remembered. | 13.7 s, the next time |
| So is the fact that a pass with all libraries in place read nothing new. | 3.2 s, the next time |

Together: 20.4 to 20.6 s the first time and 5.9 to 6.4 s the next, in three runs. **The targets of 10 s and 2 s are missed.** Half of the first time is the run in translation and its loads.
Half of the next is the node, which hashes the bundle several times and loads it to check it.

## What to remember

| option | |
| --- | --- |
| sweeps, by digest | Not built. A child can open no file, so they would go over the wire. A worker could not take them from the lab, or from a child that a program may have taken over. A quicker sweep helps workers and nodes too, and has no state. |
| the whole trial | Not built. It would save one more run, 2 s. But the next command has another first member, and the trial is what refuses its variables, its writes and the files of its home. |
| **only measurements** | Each command reads its own files, and has its own comparison. The key is the contents and the paths of all that travels. A wrong entry could only make steps uneven. |

A remembered fitting may have seen an approximate instruction that this member never runs. That would have excused a wrong rewriting, so the inquiry does not believe it.
The file's directory is made before the trial: Python looks in `~/.local`, and a new one would have run all members again.

A small, quick program is still compared before anything is submitted. That costs it a fraction of a second, and leaves no batch to cancel.
We ran the tests of `exec` with that bound at zero. Five scripts failed: a short member that failed its rehearsal let its batch run on, as a long one must, for which a cure may help.
Now it ends the command with the same error on either side of the bound.

## A second look

This is the processor time that lay between `exec` and its submission at 9ac44aa7, by `perf record` on busy cores. Almost none of it overlapped. The script took 1.0 s natively.

| seconds | first | next |
| --- | --- | --- |
| the trial: two passes, and then one | 6.2 | 3.1 |
| the fitting: to pack the program, and load it twice | 2.3 | |
| its run in translation | 6.0 | |
| to choose the meters, and time them | 2.5 | |
| to pack, hash and upload | 1.6 | 1.5 |
| the node reads the bundle, and loads it to check it | 1.5 | 1.5 |
| the node reads it again for the submission | 0.5 | 0.4 |
| in all | 20.6 | 6.5 |

**So this design cannot reach 2 s.** One pass in the jail takes over 2 s here even with its files at hand, and every command needs one. The first time cannot be under about 11 s:
one pass, the run in translation, and the choice and timing of meters each need the one before.

| option | gain by itself | outcome |
| --- | --- | --- |
| **Fit the steps beside the trial's last pass** | The fitting began 3.5, 5.6 and 3.9 s earlier. On idle cores that should be one pass, about 2.4 s. | Kept. Until the submission, `exec` takes about 80 MiB more. |
| At each stop, a trial's translator also copies the code that the new blocks can jump to | 5.4 and 6.0 s became 4.9 and 5.5 s with two more runs of blocks. With eight it was 5.6 and 6.4 s, and with 32 the same. | Dropped. Half a second is not worth a second path through the translator. |
| Sweep the libraries on several cores | By the profile, at most 1.3 s the first time, and 0.3 s the next. A child has two cores. | Not built. |
| The node does not load a program of `exec` | By the profile, 1.2 s each time. | Not built. That load refuses a program which could never work. |
| Send installed software as a blob of its own, as `--root` does | By the profile, up to 3 s the next time, since the node would have it. | Not built. A receipt has the digests only of the files in the build. |

An early fitting is used only if the same bytes travel in the end. The comparison then trusts it no more than a remembered one. If it fails, the usual fitting runs, and says why.
There is none with `--include` or `--root`, whose files are added after the trial.

**Its gain in wall time is not shown.** The cores had no idle time, so work that overlaps mostly waits. These pairs took turns, with the old code first:

| seconds to the first submission | | | | | | |
| --- | --- | --- | --- | --- | --- | --- |
| before | 26.5 | 31.1 | 36.4 | 25.7 | 25.7 | 20.7 |
| after | 27.5 | 27.0 | 80.9 | 19.4 | 23.4 | 22.5 |

Our own tests began during the third pair. The mean processor time of `exec` and its children was 22.7 s before, and 22.6 s after.

On the same twelve full cores, 3,000 trivial members took 24, 35, 43 and 29 s in all, against a target of 15 s. The whole cluster got about two cores, and used 79 to 88 s of processor time for each run.
100,000 members of a table were submitted in 8.4, 8.2 and 7.1 s, with at most 299 MiB. 10,000 took 1.8 s and 83 MiB. [`ensembles.sh`](../measure/README.md#what-one-program-costs) repeats the three cases.
One more round of it, under the same load, gave 50 and 9.5 s, 35 and 44 s, and 9.8 s. Three earlier rounds had submitted the script in 22.5, 24.8 and 22.6 s, and then in 9.2, 13.8 and 9.8 s.

## Saying less

The run now prints about 20 lines. `exec` leaves to `--all` what is true of nearly every model: that it reads a clock, its limits, the system's files, and the lines of a
difference that turned out harmless. A comparison that fails prints everything. The lab's own files are all named, except that over 20 which differ only in their numbers share a line.
An `--include` of 20,000 files had printed 20,013 lines.

## Ten times the usual size

| with 20,000 members | |
| --- | --- |
| `exec --after`, to submission | 26 to 33 s, and then 17 s. It opened each file twice for nothing, and its comparison copied 60,000 names first. The rest is spread over many calls of `lstat`. |
| `receipt`; `verify --output` | 6.8 s; 4.7 s |
| `results --out`; again | 4.6 s; 2.0 s |
| `backup` | 4.6 s |
| `exec` with ten more members; with none | 3.6 s; 1.5 s |
| a job that gathers them all, to its end | 3.3 s |
| `status`, `wait`, `report`, `results`, `job`, `logs`, `retry`, `sweep --after`, `drop` | under 0.3 s each |
