# A stack that may hold code could be read after `PROT_NONE`

Ids: b5-jail-4, a part of break-jail2-5
State: fixed
Found by: an independent tester of the jail

## How it showed

A program that crashes at home went on, and its result was accepted.

## Cause

Such a page was only made read-only. A translation reads writable code before it runs it, and an earlier attempt to close the page had that read crash at another place than the program's own jump. Honest workers would have given two reasons.

## Fix

That read now counts as the instruction which it is about to run, so both crash at the same address. The exception for such pages is deleted.

## Test

`TestAStackThatMayHoldCodeCanBeClosed` was an expected failure. `TestAJumpToAClosedStackCrashesAlikeInTranslation` compares the two reasons.

## Cost

None.

## Attempt to break it

An independent reading found nothing.
