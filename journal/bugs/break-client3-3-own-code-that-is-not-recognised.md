# The lab's own code compares times, and is not recognised as able to

Ids: break-client3-3
State: open
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950

## How it showed

In the case of [times-2](times-2-only-a-later-member-compares.md), member 2 used the lab's table and `exec` exited 0, if the comparison was in:

- the lab's own library `libl.so.1` in its folder, or `libl.so` in `../lib`
- a static Fortran executable with `STAT` that had been stripped, or one that called `stat` from a part in C
- Python that wrote `os.stat(name)[8]`

ace4183 gave member 2 its own answer in all five. With `libl.so` in the folder, and with Fortran that was dynamic or not stripped, the job is refused by name, as it should be.

## Cause

`home/asks.go` looks for the means to ask in the executable, in a library of the folder whose name ends in `.so`, and for some words in Python. Otherwise the trial of the first member decides.

## Fix

None has been built. To count every library outside the system's directories would close the first, but would also count copies of libgfortran and all of a conda environment, and so refuse plain models.
A static Fortran executable holds `stat` whether or not the lab's code calls it. It is part of what is left of times-2, and the same `touch` avoids it.

## Test

`check/bugs/break-client3-3.sh` has the first case, and is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
