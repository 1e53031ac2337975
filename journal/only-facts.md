# A job is told only facts about the lab's machine

## The problem

[Capture](capture.md) left six known ways for a job to get another answer than at home, with no failure. Both workers share such a mistake, so no dispute finds it.
Three came from one guess: a file that the trial changed without reading it was taken for an old output, and hidden. So an append lost the old lines, an exclusive create
succeeded, and a member that looked for the file did not find it. The comparison with a run outside said "the same, byte for byte" in each case, because it copied the folder from the same guess.

We had mended that guess twice by adding exceptions. This time we removed it (50f571d).

## Files

| option | |
| --- | --- |
| hide old outputs, with more exceptions | Each review found another case. |
| send every file that is opened | Simple and true. But Fortran opens its outputs for reading and writing, so last night's outputs would all go to strangers, and a program may have 496 MiB. |
| **every file is there, and its contents travel only when the answer depends on them** | Chosen. |

A program that writes over a file from its start gets an empty copy. The rest of the lab's file is fetched only if the program reads it, writes beyond it, or closes the file with some of it left.
Fortran cuts the file short before that. Five kinds of question and two marks on entries went.
A Fortran ensemble of 12 had eight old outputs for each member: sequential, unformatted, stream, direct and appended. All 96 new ones equalled those at home, and only the 12 that it appends to were sent.

One guess remains, about what to record and never about an answer: a name that differs from an output's only in its digits gets its size and time recorded.
The price of the truth is that a model which appends to a log has the log sent, and one that refuses to replace an output refuses in the jail too.

## Times

A job's own files had the time 0, the lab's had whole seconds, and the clock said 2000. A file of three days ago had an age of -9,862 days, and a new output was older than its input.

We first meant to keep the year 2000, and date new files after the newest of the lab's. That orders files rightly, but every age is still wrong. So **the clock now begins when the trial did**,
and a file that is changed gets the clock's time. The price: a program that is added twice prints other dates. Its jobs are as repeatable as before, since the date is part of the build.

A directory's time does not move when a job makes a second file in it. A file that a batch file gives is as new as if it had just been copied, unless the trial saw it in the same place.

## Variables

Reading a variable makes no system call, so the jail cannot fail the job by name.

| option | |
| --- | --- |
| send them all | They hold tokens. |
| put each value on an unmapped page, so that reading it fails | Not built. Python copies all of them as it starts, and the names would travel. |
| **warn of each that is set here and is mentioned in the files or arguments** | Chosen. It does not depend on the path that the trial took. It replaced two searches that each served one message. |

A name that the program puts together from parts is missed, unless only its last digits vary.

## One way to gather libraries

`program add NAME FILE --function F` now has a trial like any command, and `ldd` is gone. So are the jail's second view of the files, in which libraries were in every directory and nothing else existed.
If no job is described, the trial may fail: by then the dynamic linker has asked for all its libraries. The price is that such a program can be added only where the jail runs.

## The run outside

A list of five signs decided whether the run outside could reach the lab's files. Now the kernel refuses its writes.

| option | |
| --- | --- |
| a mount namespace, with an overlay on the folder | Not built. It would be the better judge, since the model would see the real folder. But Ubuntu 24.04 and Docker refuse it to ordinary users. |
| **Landlock** | Chosen. It needs no privilege, and three system calls on the thread that starts the run. `go-landlock` confines every thread, and so would have needed a second process. |

We first left `/tmp` open to it, for scratch files. An independent trial had a Fortran model overwrite the lab's own file there, so it now has only a `TMPDIR` of its own.
A model that writes in its folder or in `/tmp` by a whole path is refused outside, and can be compared only with `--unconfined`. Without the Landlock of Linux 6.2, which is the first that stops `truncate`, the run is left out and the lab is told.
It does not stop `chmod` or `utime`. The run still works on a copy that is made from the tree, so it cannot find a mistake in the tree itself. `members.txtar` therefore states the answers that it expects.

## What still fails by name

R runs `sed`, `which`, `uname` and `rm` through a shell as it starts and ends. To answer for those would be to fake them. A wrapper that ends in `exec` is told the command to give in its place.
We do not follow it ourselves, because it may treat each member's arguments differently.
