# The lab's own code compares times, and is not recognised as able to

Ids: break-client3-3
State: fixed
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950

## How it showed

In the case of [times-2](times-2-only-a-later-member-compares.md), member 2 used the lab's table and `exec` exited 0, if the comparison was in:

- the lab's own library `libl.so.1` in its folder, or `libl.so` in `../lib`
- a static Fortran executable with `STAT` that had been stripped, or one that called `stat` from a part in C
- Python that wrote `os.stat(name)[8]`

ace4183 gave member 2 its own answer in all five. With `libl.so` in the folder, and with Fortran that was dynamic or not stripped, the job is refused by name, as it should be.

## Cause

`home/asks.go` looked for the means to ask in the executable, in a library of the folder whose name ends in `.so`, and for some words in Python. Otherwise the trial of the first member decided.

## Fix

A wider guess was considered, and not built. To count every library outside the system's directories would also count copies of libgfortran and all of a conda environment, and so refuse plain models.
The guess is deleted. A job that has seen both times [runs with both orders](times-2-only-a-later-member-compares.md#fix), whoever's code has asked.

## Test

The script `times_both_ways` has a library with a version in its name. Without the fix: `got exit status 0, want exit status 3`. The tester's script prints `ok: it was refused`.

## Cost

That of times-2.

## Attempt to break it

An independent tester, on 707707ae, ran the script `times_both_ways`, and attacked the second run as [times-2](times-2-only-a-later-member-compares.md#attempt-to-break-it) says. No other kind of library was tried.
