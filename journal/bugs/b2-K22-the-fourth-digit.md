# A member differed from a native run in its fourth digit

Ids: K22
State: fixed
Found by: an independent trial of ranks and ensembles, on 6d57f858

## How it showed

The model used an instruction that only estimates.

## Cause

Such instructions give about 12 bits. Over all floats from 1 to 4, an EPYC's `rcpss` was off by up to 3.2e-4 of the result, and its `rsqrtss` by 2.6e-4. The jail gives the exact result.
So a third is 0.33325 at home and 0.33333 in a job. That explains a fourth digit with no growth at all. The trial's own model was not kept, and so was not run again.

## Fix

A job has [the lab's own estimates](../the-labs-estimates.md).

We first held that none is possible, since processors differ in their estimates and all workers must agree. An independent test refuted that. On an EPYC, `rcpss` and `rsqrtss`
depended only on the exponent and the top 12 bits of the mantissa, for all floats from 1 to 4. So tables of 4,096 and 8,192 entries, recorded at the lab, could give every worker the lab's digits.

## Test

`TestAnApproximateInstructionGivesTheDigitsThatItDoesAtHome` grew from a test that was expected to fail.

## Cost

A fifth more time for GROMACS.

## What else was tried or weighed

To refuse these instructions would turn away GROMACS.

## Attempt to break it

An independent tester: The cause is plausible, but "None is possible" is too strong. On an EPYC, rcpss and rsqrtss depended only on the exponent and the top 12 bits of the mantissa, for all floats from 1 to 4, so tables of 4,096 and 8,192 entries recorded at the lab could give every worker the lab's digits. That was not built, and K22 is better called a chosen limit than disputed.
