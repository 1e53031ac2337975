# `xrstor` did what the host's processor allowed

Ids: jail-xrstor
State: fixed
Found by: reading the dynamic linker's code, on 810e1c4c

## How it showed

No model was seen to do this. A program that set one of AVX-512's bits in the header of a saved area went on where the host had AVX-512, and would crash elsewhere. The checking translation let it pass, so an honest worker could have been blamed.

## Cause

Only the instructions that store the floating-point state were pinned.

## Fix

`xrstor` has a stub. See [lazy binding](../lazy-binding.md#our-wrong-belief-and-the-real-hole).

## Test

`TestXrstorTakesOnlyThePartsThatEveryProcessorHas` in `internal/sandbox/jail/whole` fails without it, on a host with AVX-512.

## Cost

About 25 instructions for each function that is bound lazily.

## What else was tried or weighed

To refuse the instruction would have ruled out lazy binding.
