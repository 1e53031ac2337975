# The check before a verdict believed an instruction that processors may run differently

Ids: jail-21, a twin of jail-10
State: fixed for `maskmovq` and `maskmovdqu`
Found by: the developer of the jail, in an attempt on break-jail6-1

## How it showed

With a mask of zeros, `maskmovdqu` writes nothing, but faulted on a read-only page on an AMD processor. Intel's manual leaves that fault to the implementation. The checking translation passed the instruction.
So a program could crash on one honest worker and not on another, and one would be convicted. That was only reasoned, since there was no second kind of processor.

## Cause

The check's list of instructions that may differ between machines lacked these two.

## Fix

The check stops at both, so nobody is blamed for such a step. None is in Debian's glibc, libgfortran, libstdc++ or Python.

## What is left

AMD's manual says the same of the parts that `vmaskmov` leaves out. It did not fault here, and compilers count on that. To stop at it would leave liars unnamed in ordinary vectorised loops. It belongs with [known-35](known-7-other-numbers-than-at-home.md), which needs other processors.

## Test

The cases `mask` and `vex mask` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. Without the fix: `got <nil>, want "maskmov"`.

## Cost

A liar is not named at a step that runs one of the two.

## Attempt to break it

An independent tester ran a model with `vmaskmovdqu` in every step. It is still added, and gives the native output. A liar at such a step was refuted but not named, as the cost says, no honest worker was blamed, and two honest owners got all three jobs accepted.
With `vmaskmovps` in its place, the liar was convicted three times of three. That model has `shlx` and `shrx` too, whose opcode is the same in another table. Nothing was found.
