# An instruction that overwrites itself got honest workers convicted

Ids: break-jail2-3
State: fixed
Found by: an independent tester of the jail

## How it showed

A step function ran a `rep stosb` in writable memory, which overwrote its own two bytes. It ended at the first interrupt, and what was left of its count was a random number. All four honest workers were barred.

## Cause

A twin of [jail-10](jail-10-hidden-instruction.md). The checking translation runs a copy of the instruction, which is not overwritten and always ends. So it found nothing. Whole executables have the same check.

## Fix

In writable memory the check allows only the instructions of a compiler's trampoline, which store nothing. It stops at any other.

## Test

The cases `overwrite` and `trampoline` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. Without the fix: `overwrite: got <nil>`. The tester's script prints `nobody was blamed`.

## Cost

A liar is not named where the program runs other code from writable memory. The jail never pinned such code.

## Attempt to break it

An independent tester, on 72b7f031, reran the script, which passes. By reading, it found no allowed instruction that stores, and one that begins in fixed code and ends in writable memory is refused.
A nested function in C, and an internal procedure in Fortran, ran from trampolines. All 22 lies and flips in them were named at their steps. Other holes in the check are
[break-steps-1](break-steps-1-jump-of-15-bytes.md) and [break-steps-3](break-steps-3-iret.md).
