# A member uses the lab's cache, if the trial asked for the same times and did not compare them

Ids: times-2
State: open, but fixed where the lab's own code is seen to be able to compare
Found by: the developer who fixed times-1, looking for what that fix cannot see

## How it showed

A model asks for the times of `table` and `nml`, and compares them only if its argument is not 1. The members' namelists replaced the lab's, and were older than the lab's table.
Member 2 used the table, and `exec` exited 0. That is its answer at home after `cp -p`, but not after `cp`. The rule before times-1 gave the second, and so was right for this model and wrong for its mirror image.

## Cause

The trial is of the first member, and may be cut short. It clears two files if their order made no difference to what it ran. Another member, or a later part of the run, may heed that order.
So may one whose two choices are alike only in the trial, though it must then read both files either way.

## Fix

The first attempt was the fix of [times-1](times-1-given-cache-seems-fresh.md). A kernel cannot see a comparison, so to be sure, every such member would have to run to its end in both orders.

But code that has no means to ask for a time compares none, in any member. So a trial now clears nothing if the lab's own code has those means (`home/asks.go`), and the job fails by name:

- An executable other than Python, or a `.so` in the folder, has them if it imports `stat`, one of its relatives, or Fortran's `STAT`. With `fstat`, open files count too.
- A static executable has them, unless it is Fortran without `STAT`.
- Python has them if one of the lab's files that travel holds `st_mtime`, `getmtime` or the like.

## What is left

The trial still decides for installed libraries, for code that `--file` or `-c` gives, for a system call made by number, for `fstat` in a static executable, and for the code of break-client3-3. A comparison there that matters only to a later
member is missed. Python asks by name in every `os.path.exists`, so to clear nothing would refuse most Python models whose members' files are older than any other that they test.

## Test

The script `times_own_code` has the first case, which exited 0 without the fix. `check/bugs/times-2.sh` is now that case with the call made by number, and is expected to fail.

## Cost

A model with such code is refused, until the lab touches its members' files, if it asks by name about an older replacing file and a newer one of the lab's. That is so even if it wants only their
sizes, and for interpreters such as Perl and R, whose executables import `stat`. The files must be newer by a whole second. Plain Fortran and Python are not affected, unless the Fortran is linked with `-static-libgfortran`.
If the executable imports `fstat`, it is enough to open both files. An independent tester saw these refused: that Fortran, C that takes sizes from `fstat`, static C++ with `std::filesystem::exists`,
a Perl script that only opens its namelist, and Python with an unused `getmtime`. For the last two, the newer file was the script itself. Programs have one more field, within this round's format.

## Attempt to break it

An independent tester, on 68ac7950, ran the case with the comparison in eight kinds of the lab's own code. Three were refused, and five gave the wrong answer: [break-client3-3](break-client3-3-own-code-that-is-not-recognised.md).
Of models that compare no times, dynamic and static Fortran, dynamic C++, `sh` and `bash` still ran. Five that ran at ace4183 were refused, and are now under the cost.
