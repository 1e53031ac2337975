# A member uses the lab's cache, if the trial asked for the same times and did not compare them

Ids: times-2
State: fixed
Found by: the developer who fixed times-1, looking for what that fix cannot see

## How it showed

A model asks for the times of `table` and `nml`, and compares them only if its argument is not 1. The members' namelists replaced the lab's, and were older than the lab's table.
Member 2 used the table, and `exec` exited 0. That is its answer at home after `cp -p`, but not after `cp`. The rule before times-1 gave the second, and so was right for this model and wrong for its mirror image.

## Cause

The trial is of the first member, and may be cut short. It clears two files if their order made no difference to what it ran. Another member, or a later part of the run, may heed that order.
So may one whose two choices are alike only in the trial, though it must then read both files either way.

## Fix

Two attempts came first. [times-1](times-1-given-cache-seems-fresh.md) repeated the trial with its files in opposite orders. The second cleared nothing if the lab's own code imported `stat`, or
held words such as `st_mtime`. That guess failed both ways. It missed installed libraries, calls by number and the code of [break-client3-3](break-client3-3-own-code-that-is-not-recognised.md). And it refused
Fortran with `-static-libgfortran`, C that takes sizes from `fstat`, static C++ with `std::filesystem::exists`, Perl that only opens its namelist, and Python with an unused `getmtime`. Both are deleted.

Now each job decides for itself (`home/doubt.go`, `whole/times.go`):

1. The kernel notes every time that a job learns, by name, by `fstat` or through a rename.
2. If a replacing file was no newer than one of the lab's, the job's exit is not its end. It starts again, with all its given files later by one amount, so that they keep their own order ([how far](break-jail4-3-newer-by-a-margin.md#fix)).
3. It fails by name unless the second run exits with the same names and contents. The result has the first run's order in time.

So an accepted output is the model's answer both after `cp -p` and after `cp`. The second run is part of the job's trace. Both workers commit to it, the referee can judge it, and `submit` and the
clients get it as `exec` does. Its steps fall as the first run's did, so a model that prints the time prints the same.

Not counted: the times of installed software, and of the directories that hold the command's folder, which change with every run.

A twin: a later member's file passed for the lab's own by its size and second, if the program had an entry for that one but no digest. `exec` now takes the digest.

## Test

The script `times_both_ways`. Without the fix: `got exit status 0, want exit status 3`. `TestASecondRunHasTheSameStatesHoweverTheyAreReached` restores and rebuilds the states around the first exit.
By hand, Python with NumPy, a replaced `params.py`, `copy2` and an unused `getmtime`, and Fortran with `-static-libgfortran`, ran twice and were accepted. Both printed the date and their elapsed time.

## Cost

- **A job in doubt takes twice the time and twice the steps.** glibc calls `fstat` on every file, so it is enough to read an older replacing file and a newer file of the lab's, such as the script.
  `exec` and `program add` warn if their trial does. To `touch` the members' files ends it. A job's own bound on `"steps"` must allow for both runs.
- A long model that does compare is refused after its two runs, and no longer at its trial.
- A model that prints or stores a given file's time is refused. So is one that compares it with the clock or its own outputs, if the second run has moved it past those.
- A trial no longer runs up to four more times. The commitment's format is 6.

## Attempt to break it

Of the guess by imports: an independent tester, on 68ac7950, ran the case with the comparison in eight kinds of the lab's own code. Three were refused, and five gave the wrong answer: [break-client3-3](break-client3-3-own-code-that-is-not-recognised.md).
Of models that compare no times, dynamic and static Fortran, dynamic C++, `sh` and `bash` still ran. Five that ran at ace4183 were refused, and are named under the fix.

The second fix: an independent tester, on 707707ae, ran jobs in doubt with OpenMP, Python's threads, one rank of MPI, random numbers, sleeps and printed clocks. Their two runs agreed. One that aborted had its own reason.
On a cluster with twelve lying workers, and a coordinator that was killed once, all 36 outputs were right. The 57 verdicts named only liars, at steps before, at and after the first exit.
Comparisons of ctimes, after `fchmod` and after two renames failed by name. One with a margin did not: [break-jail4-3](break-jail4-3-newer-by-a-margin.md).
Two costs were seen. A bound on `"steps"` that allows for one run fails the job, with a reason that does not mention the second. And a model that compares its namelist with the clock is newly refused if a file of the lab's is dated in the future.
