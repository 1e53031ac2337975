# The alignment check got honest workers convicted

Ids: break-steps-2
State: fixed
Found by: an independent tester of the step functions

## How it showed

A step function jumped to the `popf` of the jail's routine for threads, and so turned the processor's alignment check on. It made some calls, turned it off, and changed an earlier fingerprint by a hidden `rdrand`.
All four honest workers were barred. With that flag off, nobody was.

## Cause

As in [break-steps-1](break-steps-1-jump-of-15-bytes.md), only the checked run crashed. The copy of a call reads its return address from an unaligned place.

## Fix

A fault of alignment is never a result, in a translation or outside one. It counts as something that may not come again.

## Test

The case `alignment` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. Without the fix: `got it crashed with a segmentation fault on a null pointer`. The tester's script prints `nobody was blamed`.

## Cost

Workers give such a job back, where they would have agreed on its failure.

## Attempt to break it

An independent tester, on b7856093, ran the first tester's script again, and nobody was blamed. It wrote no new hostile program.
It read the change. That affects only a `SIGBUS` with the code for alignment.
