# A program could leave the checking translation

Ids: break-steps-3
State: fixed
Found by: an independent tester of the step functions

## How it showed

A step function jumped into the middle of an instruction of the jail's routine for threads, to a byte that reads as `iret`. Then it changed an earlier fingerprint by a hidden `rdrand`.
All four honest workers and the node's own pool were barred. Without the `iret`, nobody was.

## Cause

A twin of [jail-10](jail-10-hidden-instruction.md). The check allowed everything in that routine. The translator takes `iret` for no instruction, and lets the process run the original, expecting a crash.
The program then went on in its own code, unchecked.

## Fix

In that routine the check allows only what it needs: `pushf`, `popf`, `fxsave` and `wrfsbase`. All else is checked as anywhere.

## Test

The case `iret` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. Without the fix: `got it crashed with a segmentation fault, at 0xfa22d`. The tester's script prints `nobody was blamed`.

## Cost

None.

## Attempt to break it

An independent tester, on b7856093, ran the first tester's script again, and nobody was blamed. It wrote no new hostile program.
It read the change. That allows the whole opcode `0f ae` in the routine, so also `fxrstor`, which the routine needs. A jump to its `pushf` or `fxsave` is still allowed, and was not tried.
