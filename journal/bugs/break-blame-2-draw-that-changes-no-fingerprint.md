# A draw that changes no fingerprint got honest workers convicted

Ids: break-blame-2
State: fixed
Found by: an independent tester of the fixes about hostile programs, on 707707ae

## How it showed

An executable drew a hidden bit in its second step. It added that to one word and took it from another, chosen so that XXH3 gives the same hash. The third step showed the bit.
One of four honest workers was convicted at step 3 within a minute, in both of two runs. Without the draw, nobody was.

## Cause

The accused rebuilds the state before the disputed step, and only fingerprints tell it that its run was in that state. Here it got the other draw, took step 3 for a flipped bit of its own, and signed that.
Step 3 is clean in itself, so the referee's check passed.

## Fix

Before a worker owns up to a step of an executable that it cannot make again, it takes the earlier steps of that stretch in a checking translation (`checkLeadUp`). They start from a state whose digest is under the root.
If the check stops, or ends in another state, the worker gives an excuse in place of an answer. A cheat gains nothing, since it could always refuse to answer.

The step that ends a run is now taken again too. Its state was only read from the trace file.

## Test

`TestADrawThatChangesNoFingerprintConvictsNobody` in `internal/sandbox` has a draw in the first stretch, in the second, and just before the exit. Without the fix: `an honest worker is convicted at step 3`.
With the fix, the tester's script had nobody blamed.

## Cost

A machine that has really flipped a bit is refuted, and not convicted, if the check stops earlier in that stretch. Its last answer takes up to one more stretch, in translation. The deadline allows for that since [break-ledger6-3](break-ledger6-3-no-time-for-the-check.md).
Every last answer about an executable saves one more state to the worker's scratch file.

## Attempt to break it

An independent tester, on 649606fe, ran the script again, and nobody was blamed. It then had real workers flip bits, lie, idle, fail or exit early in ordinary programs: C, Fortran, Python with NumPy, and one that crashes.
The steps were early and late in a stretch, and the last of the run. All 23 were named at their steps, and the honest worker earned no suspicion. But in code that is slow to check, the answer came too late:
[break-ledger6-3](break-ledger6-3-no-time-for-the-check.md). It wrote no new hostile program.
