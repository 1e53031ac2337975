# A sleep counts as processor time

Ids: break-jail-3
State: fixed
Found by: an independent tester of the jail

## How it showed

A model that stops after a second of `clock()`, and sleeps for a second each day, printed `1 days` for `3 days`. `exec` exited 0.
7d183a9 does the same.

## Cause

All clocks are one counter. Those of the processor's time only lack the job's start (`kernel/turns.go`, `skipToTimeout`).

## Fix

The jail's page has a new word, for the time in which every thread slept. The processor's clocks leave that out, in the stubs and in the kernel.
`times` still returns real time. A wait that another thread spins through counts, as at home.

A thread's own clock is still that of the whole process.

## Test

Member 2 of the script `as_in_linux`, which reads `clock`, `times` and `getrusage`. Without the fix it printed `0 0 0 1 1` for `1 1 1 1 1`. The tester's script passes.

## Cost

States differ, so the commitment has a new version.

## Attempt to break it

An independent tester, on e68189ea, reran the reproduction, which passes. Waits in `poll`, `select`, `usleep` and `pthread_join` were no processor time, also on the clocks from `clock_getcpuclockid`, and in Python.
A thread's own clock did still run while another thread computes: [break-jail2-5](break-jail2-5-what-a-trial-left.md).
