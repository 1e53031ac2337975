# A stale cache that a job is given can seem newer than the lab's namelist

Ids: times-1
State: fixed
Found by: the developer who fixed break-labs-3, trying the reverse of its second case

## How it showed

Each member was given a directory with a table that was five hours old. The lab's folder had an older table at that path, and a namelist that was one hour
old. Member 2 took its table for the newer, and `exec` exited 0. That is what happens at home after `cp -r`, but not after `cp -a`.

It was right just before the fix of break-labs-3. By its code, 7d183a9 was wrong too, unless both tables had one size. A single file has been
treated so since the fix of break-jail-1.

## Cause

An input that replaced a file of the lab's was a fresh copy, and so were all newer inputs.

## Fix

No rule that only assigns times can cure both this and break-labs-3. In each, a given file replaces one of the lab's, and another of the lab's is newer than both. Only
the model knows which is made from which. Three such rules were tried (jail-5, break-jail-1, break-labs-3), and each moved the bug.

The rule now has two parts.

1. **Every file has its own time.** Nothing is dated anew, but for the one second of jail-1.
2. **A job fails by name if it learns that a replacing file is no newer than another of the lab's,** unless a trial has shown that the order of those two makes no difference
   (`home/doubt.go`). The reason names both files, and both ways out: `touch` the given file, or `--hide` the one that it replaces.

The kernel sees that a program asks for a time, but not what it does with it, and Fortran and Python ask for that of nearly every file. So the trial is repeated (`whole/times.go`): once with
the given files older than all the lab's, and once newer. If both passes open, read and write the same, the files that they asked about are cleared. Jobs of `program add` may replace any file, so
it has two more passes, in which every two files change places. A member of `exec` that asks about a file which is not cleared gets a trial of its own.

`fstat` counts only if some two passes have differed, since glibc calls it for every file. A module of Python is not taken for a cache.
An earlier output that a job takes from the cluster never counts as replacing. At first it did, and a night that read its own saved outputs failed until it was cured
(`TestLastNightsOutputDoesNotCountAsReplacingItsCopyInTheFolder`).
What the trial cannot show is [times-2](times-2-only-a-later-member-compares.md). Its fix has replaced these trials, and their costs below, with a second run of each job that is in doubt.

## Test

The script `times_in_doubt`. Without the fix: `got exit status 0, want exit status 1`. `times_beyond_doubt` has what must not be refused. A Fortran model, and one in Python with its caches and a replaced
`params.py`, were run by hand with members' files that were three hours old, and each member had its own answer. The reproductions of jail-1 and jail-5 pass.

## Cost

- The cases of break-jail-1 and break-labs-3 with a cache are refused until the lab touches its members' files. They had the right answer, by a guess.
- Once a model has compared, or printed, the time of a given file, every replacing file that it opens must be newer than every file of the lab's that it opens. The passes do not say which two mattered.
  At first a copy that kept a given file's time, as `shutil.copy2` makes, counted too.
- A trial that asks about two of the lab's or the job's files runs two more times, and up to four for `program add`. For a long model each takes `--trial-time`. An `exec` with no `--file` has none.
- A job of a batch file is refused, though it compares nothing, if it asks by name about an older replacing file and a file that the trial never asked about. Names that differ only in digits count as one.
  So is one whose model heeds any times, if the trial of `program add` was given no file.
- A state holds up to 260 names and times. The commitment's format is 5.

## Attempt to break it

The fix above: an independent tester, on 8c6bdd8, gave older namelists to Fortran models, static too and in a fresh `git clone`, and to Python models with caches, NumPy, threads, logs and `copy2`. Each member had its
own answer. Only one that put its namelist in a tar file was refused, as the cost says. The reproductions of jail-1 and jail-5 pass. Four comparisons escaped ([break-client2-1](break-client2-1-comparisons-that-the-trial-missed.md)), and a sound batch file was refused ([break-client2-2](break-client2-2-own-path-counted-as-replacing.md)).

Before it, an independent tester checked the argument of its first paragraph, and ran the case on 61f3788, 634636b and 7d183a9.

- **It holds for rules that only assign times.** This case and the second of the script `replaced_in_order` both have a given file of 5 hours, a replaced one of 9, and a third of 1. They need opposite answers.
- **It does not show that no fix is possible.** A refusal could be far narrower: only where the two datings order the files that a job looks at differently. That was not tried, nor was the option.
- **With tables of one size, 7d183a9 was right,** and 61f3788 is wrong. So for caches of a fixed size, this is worse than the last release.
- **The stale table need not replace anything.** Given with `--file 'table=n/{1..2}'`, it also seemed fresh when another, older input replaced the lab's `grid`. 634636b was right there, and 7d183a9 wrong.
- **Removing the replaced file has a price.** The input then keeps its own time, so a newer cache of the lab's wins, as in break-jail-1. That was right in 7d183a9. Remove such caches too.

The tester judges that the old bug was worse, though not by much, and would keep the fix. The old one needed only a model that had been run at home, and then gave every member the same
physics. This one and break-final-2 need a stale cache among the inputs, or a directory that is partly a copy of the lab's. break-final-3 accepts nothing wrong. How often labs do each was not measured.
