# What became of the 18 known wrong results

## The problem

The first table of the known issues had 18 ways to get a wrong result with no error. Each was to become the right answer, or a failure that names its cause. No refusal was to turn away a command that is right today.

That last rule decides most rows. If a right command and a wrong one look alike to twinstep, no check can stop only the second.

## Fixed

| row | now |
| --- | --- |
| the fourth digit, from `rcpps` | [the lab's own digits](the-labs-estimates.md) |
| a neighbour's restart, with no cluster to ask | [refused by name](carried-cells.md) |
| a later member writes the host name | [fails by name](bugs/b3-wrong-3-later-member-wrote-the-host-name.md) |
| a saved date after 2262 | [right](bugs/b3-wrong-1-saved-date-after-2262.md) |
| the count of a hard link | [right](bugs/b3-wrong-4-outdated-link-was-not-counted.md) |

The row about FFTW was in the wrong table: that comparison fails, and says so.
That a read-only file of `--file` can be written is no bug, but a promise of the manual. A model that rewrites its archived restart relies on it.

## Two cases that look alike

In each of these, every byte that twinstep can read is the same in both cases, and the right outcomes differ.

| row | one case | the other |
| --- | --- | --- |
| `mkdir -p` of a directory that a job has removed | The lab typed it, and wants the directory. | It did not. The command changes no time and no inode. |
| a sweep's file that the lab has added, or staged again | The lab's is to replace each member's own. | It is a sample for the trial of `program add`, as the manual allows, and each member's own is to stay. |
| a gathering job's glob finds another file | `cat *.nc` reads a sample that the lab has forgotten. | It is meant to read `obs.nc` too. A native run in that folder reads the file in both cases. |
| `verify` and files' times | The lab has published other times than its job had. | A copy or a checkout has lost them, and the model does not heed them. The lab can make the first look like the second. |
| a member branches on the host name, and writes nothing of it | At home it takes another branch. | It takes the same. Only the private name could tell, or a run of every member at home. |

## No one right answer

In each of these, two native runs differ in the same way, so the job gives one of their answers.

| row | the two native runs |
| --- | --- |
| a time limit lets a run finish | One is on a faster machine. Any bound on the speed that would catch a small excess also [refuses a good run](deadlines.md) on such a machine. |
| MPI's count past a file's end, the gaps of a view, the bounds of an empty datatype | Open MPI itself gives two counts and two fillings, by its component for files, which it picks by the file system. The standard defines no gap. The bounds are of a type with no data, to which Open MPI gives the largest address. |
| the time of access | One is on a disk with `noatime`. The trial's own reading also changes the lab's. |
| a directory's time, in a repeat | The command itself changes those of its folder and of `/tmp`, and any login that of the home. The kept output had the true time when it ran, as one that prints the date has. |
| an image lacks the lab's `/usr`, `/etc`, `~/.cache` and `~/.config` | Docker hides all four, and Apptainer the first two. To refuse a look there would stop every plot, since Matplotlib reads both directories. |

## The last six

Two more were fixed: [`OMP_STACKSIZE`](large-stacks.md), and [the closed stack](bugs/b5-jail-4-closed-stack-could-be-read.md), which had shared a row with private mappings.
These four went to the threat model. A fix would be the native answer or a failure by name, which refuses no command that is right today, and sends nothing private.

| row | why no fix exists |
| --- | --- |
| a host name that the guard misses | The native answer needs the private name. Every shell asks for it, and an output can be any function of it, so no search finds it. A second run under another name can agree by chance. Where the trial was cut short, a name in a log and a name in a result are the same bytes to us. |
| moved rows, after a sweep of an earlier release and with no cluster | That folder has only the cluster's pin, the batch's name and the outputs' digests. A lab that has sorted its table since, and one that swept it in that order, have the same kind of folder, table and command. The second is right today. It ends with those folders. |
| the ctime of the lab's files | No call sets one. A given file's is whenever the lab would have copied it, and a copy must stay the same input. True ctimes for only the folder's own files [turned a right comparison wrong](bugs/known-7-other-numbers-than-at-home.md). Every `stat` returns it, so no failure can single out who heeds it. |
| a private mapping misses a shared one's write | POSIX and Linux's manual both leave that open, so ours is a valid answer. To fail when both exist was built, and refused a right program. To fault between them would refuse or stall a loop that reads one and writes the other. The host's own copy on write would put into the state what the parent cannot see. |

## Still open

Saved files share a second, though the job slept between them. We argued that this has no fix either, and that did not stand: the download could wait.
An output has only the order of its files, so it would have to say how long the job slept, which changes the digest of every such output. A command that returns at once today would then wait for up to a second for each file. We chose not to.

## An independent attempt to break the arguments

The five rows that look alike stood, and five of the six that then had no one right answer. The sixth was the read-only file: at home that write fails every time, so it is a choice of ours and no second native answer.
The same reader asked that the host name keep a row for its gaps.

Another independent attempt, at the last five arguments, left the four above standing. It broke that for saved files: waiting only costs time.
