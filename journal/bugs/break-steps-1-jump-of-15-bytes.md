# A jump of 15 bytes got honest workers convicted

Ids: break-steps-1
State: fixed
Found by: an independent tester of the step functions

## How it showed

A step function made an indirect jump with 13 prefixes. Then a hidden `rdrand` changed an earlier fingerprint. All four honest workers and the node's own pool were barred within 5 s.
A whole executable made that jump, and then crashed or not as it had drawn. One honest worker was convicted. With a usual jump, neither had anybody convicted.

## Cause

A twin of [jail-10](jail-10-hidden-instruction.md). The jump's copy has 16 bytes, which no processor runs. So the checked run crashed before the draw, and that counted as the program's own result.

## Fix

The check stops at an indirect jump or call with more than seven prefixes. With fewer, every copy fits.

The check still believed any other crash. So another instruction whose copy alone crashes would have been the same bug. The tester read the copies for one, and found only [break-steps-2](break-steps-2-alignment-check.md).

**The second fix** is to that rule. A crash in a checking translation is believed only if it is in the program's own code, or in a copy that has the same bytes and does not depend on its address.
Any other counts as something that may not come again. To believe no crash at all would have let every liar go unnamed that goes on past one.

## Test

The case `long jump` of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`. Without the fix: `got it crashed with a segmentation fault`. Both of the tester's scripts print `nobody was blamed`.

`TestACheckedCrashIsBelievedOnlyOfTheProgramsOwnInstruction` fails without the second fix. No third copy is known that crashes alone, so it uses crashes that the original has too. With the first fix taken out,
the second alone stopped the long jump, `in an instruction that the check has to rewrite`.

## Cost

A liar is not named where a program makes such a jump. No compiler writes one.

Nor is it named at a step in which the program crashes in a call, a return, the reading of a jump's target, or an access by distance from the instruction. Some overflows of the stack are among those. Its root is still refuted.

## Attempt to break it

An independent tester, on b7856093, ran the first tester's script again, and nobody was blamed. It wrote no new hostile program.
It read the change, which only makes the check stop at one more kind of instruction.

The second fix: an independent tester, on 707707ae, ran the first script again, and nobody was blamed. It read the change, and found that [a job's second run dropped the doubt](break-blame-4-second-run-believes-a-copy.md).
It did not look for another copy that crashes alone.
