# A job could seek in a standard input that was a pipe

Ids: break-jail4-5
State: fixed
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

A C model that tried `lseek` on its input, and one in Python that asked `seekable()`, were refused: `the jail gives it other results`.

## Cause

Since [clients3-5](clients3-5-input-after-fstat.md), `fstat` and the run outside the jail have a pipe. `lseek` still had a file.

## Fix

`lseek` fails there, as in Linux.

## Test

A part of the script `other_spellings`. Both models now have the native answer, and Fortran, NumPy and `bash` still read a pipe.

## Cost

If a program's trial read a pipe, none of its jobs can rewind its input. Try it with a file.

## Attempt to break it

An independent tester ran the script again, which passes. Fortran still rewinds what `--input` and `--input-file` give, and Python seeks in the second, as with 00d50ebd. Nothing was found.
