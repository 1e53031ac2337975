# An executable that draws again when a worker goes back got honest workers convicted

Ids: break-blame-1
State: fixed
Found by: an independent tester of the fixes about hostile programs, on 707707ae

## How it showed

An executable kept one bit of a hidden `rdrand` in its first step. Its fifth step was slow, in code that the trial had never run. One of four honest workers was convicted at that step,
in both of two runs of 12 jobs. 00d50ebd does the same. Without the draw, nobody was.

## Cause

A worker takes a slow step again in translation. For that it goes back to its last checkpoint, or to the start, and it never compared the states on the way. The draw then came out otherwise,
and the trace leapt from one run to another. The step of the leap is wrong, and is clean in itself, so the referee's check found nothing.

## Fix

- The way back must lead through the last state that has a digest, which is the end of the last stretch. If it does not, or if the program exits or fails on the way, the run has no result, and the worker gives it back.
  So a leap lies in the same stretch as its draw. The referee refutes a root by whole stretches, and [checks those](break-steps-4-executable-suspends-owners.md).
- A verdict is on one step. So the accused first checks the stretch's earlier steps, as in [break-blame-2](break-blame-2-draw-that-changes-no-fingerprint.md).

To compare fingerprints would not do, since a program can make them collide.

The first attempt still had a worker convicted, in one run of two. The slow step was the last one, and a worker read that step's state from its file, so it never noticed that it was wrong.

## Test

`TestGoingBackDoesNotLeapToARunWithAnotherDraw` in `internal/sandbox/jail/whole`. Without the fix: `"keep": <nil>`. The test of break-blame-2 has the exit.

With the fix, the tester's script had nobody blamed in two runs, and 7 and 8 of its 12 jobs ended unresolved. A leap from one stretch to a later one was shown only by the test: one run on real processes had nobody blamed even without the fix.

## Cost

Going back takes one more digest. A machine that has flipped a bit since its last checkpoint, and then goes back, gave the run back, until [break-ledger6-1](break-ledger6-1-flip-before-going-back.md).

## Attempt to break it

An independent tester, on 649606fe, ran the script again, and nobody was blamed. It then flipped bits in an ordinary program with a slow step. A flip before that step was no longer named,
and the program got the blame: [break-ledger6-1](break-ledger6-1-flip-before-going-back.md). It wrote no new hostile program.
