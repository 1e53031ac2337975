# A machine that flipped a bit and then went back was never named

Ids: break-ledger6-1
State: fixed
Found by: an independent tester of the fixes about hostile programs, on 649606fe

## How it showed

A worker flipped a bit in step 3 of an ordinary C program. Step 15 was slow, so it went back. It gave the run back in 7 attempts of 7, and said that the program was not deterministic. It got no verdict.
00d50ebd names it at step 3, and so did 649606fe without the slow step.

## Cause

The fix of [break-blame-1](break-blame-1-going-back-draws-again.md) took every difference on the way back for a hidden draw.

## Fix

After such a difference the worker takes those steps a third time, in a checking translation. If that does not stop, and agrees with the second time, they have one right result, and the first time was this machine's fault.
The run then goes on, and its trace is judged like any other. In every other case it is given back, as before.

## Test

`TestGoingBackLeavesAFlippedBitInTheTrace` in `internal/sandbox/jail/whole`. Without the fix: `the program is not deterministic`. With it, real workers were named for flips in steps 3, 7, 10 and 20 and a lie in step 3,
and the script of break-blame-1 had nobody blamed in two runs.

## Cost

Only after such a difference, the steps since the last checkpoint are taken twice more. The machine is still not named if the check stops in them, or if that makes it miss its deadline.

## Attempt to break it

An independent tester, on 6b6bf19e, ran the first script again, and the flip was named at its step. The scripts of break-blame-1 and 2 had nobody blamed.

It then wrote three hostile executables that draw in step 3 and go back from step 15. One keeps a bit, one wipes it again, and one may exit early. In eight runs on real processes, of 10 or 25 jobs each, nobody was convicted or suspended.
A build without the third, checked pass had an honest worker convicted at step 15 in both of two runs, so the attack reaches the case. In a test, none of 15 kinds of hidden draw or undefined result passed for a flipped bit.

The tests of going back passed without that pass too, so `TestGoingBackBlamesNoMachineForStepsThatHaveADraw` was added, which does not. The runs also showed [break-last8-1](break-last8-1-honest-owners-wrong-in-a-pair.md), whose cause is elsewhere.
