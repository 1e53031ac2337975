# The referee could not judge a flip in a program with much code

Ids: b3-jit-1
State: fixed
Found by: a flip in a numba model, on a local cluster

## How it showed

Both answers ended with "cannot judge an answer, so nobody is blamed", since the program "needs more than its 808 MiB of memory". The workers had run it within that.

## Cause

The guard counted all that the confined child held, with Go's garbage. The referee reads a program's code again for each run, so that the evidence gets its chunks. We did not measure which part was the largest.

## Fix

Before it ends a child that runs native code, the guard collects the garbage and measures again. The same flip was then convicted at its step.

## Test

`TestGarbageDoesNotCountAgainstANativeProgram`, in `internal/sandbox`.

## Cost

A collection every 250 ms at the most, in a child that is at its bound.
