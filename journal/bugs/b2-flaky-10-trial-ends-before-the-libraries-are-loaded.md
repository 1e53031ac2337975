# A trial on a slow machine ended before the libraries were loaded

Ids: b2-flaky-10
State: fixed
Found by: a run of CI on a busy machine, under the race detector

## How it showed

`TestASystemCallKeepsTheFlagsThatAreReadAfterIt` was refused with "it ran code that it had written or mapped itself". It passed alone.

## Cause

The test's build comes from a trial of at most 300 ms of wall time. The trial could be cut short while the dynamic linker was still at work, and then the build
had no place for the C library. A test's tree still has its recorder, so the job loaded that library into its heap, where no code may run.
Cutting the trial at each of its calls in turn gave that message for the first 30, and a good build from then on.

A lab with a short `--trial-time` could get such a build too. By reading, its jobs fail with the library's name. Given the build, a job does the same on every machine.

## Fix

A pass is not cut short while the running process has a dynamic linker and no thread pointer: glibc sets that when it has mapped all its libraries.
A linker that never finishes gets one more minute of processor time.

## Test

`TestATrialIsNotCutShortBeforeTheLibrariesAreLoaded` gives the trial no time, and the linker 1,200 directories to search. It failed with the same message.

## Cost

A trial may outlast `--trial-time` by its program's loading. musl sets the thread pointer first, so its programs gain nothing.

## What else was tried or weighed

The first guess was a late signal or a change of twins that spoils a register. Reading found none, and nor did repeating the test on two cores beside busy loops.
More time for the tests' trials would only have made the failure rarer.

## Attempt to break it

An independent tester: Python with a trial of 1 ms, and a script that starts 1,500 dynamic programs with one of 500 ms, were built and gave the right outputs.
