# An instruction of 16 bytes crashed in place, ran in a copy, and passed the check

Ids: b3-second-1
State: fixed
Found by: a second independent attempt to break [generated code](../generated-code.md)

## How it showed

A program ran a short jump with 14 prefixes. At full speed it crashed, as it does outside. In translation it went on, and so did the check.
The same held for a return, and for a generated load with a relative operand. Timing decides when a process is in translation, so two honest runs could differ.

A referee whose first run was in place saw that its check differed, and blamed nobody. One whose first run was in translation had no such sign. We did not play that dispute to its end.

## Cause

A processor refuses more than 15 bytes. The decoder does not, and the copy of a jump or of a far operand is shorter than the instruction.
An executable's own jumps had this fault before code could be generated.

## Fix

The check stops at any instruction of over 15 bytes.

## Test

`TestAnInstructionThatIsTooLongStopsTheCheck`, in `internal/sandbox/jail/whole`, failed without the fix. A jump of just 15 bytes still passes the check.

## Cost

Nobody is convicted for a step that has such an instruction. No compiler writes one.

## What else was tried or weighed

The decoder could refuse it, and the copy would then crash too. But pinning uses that decoder on data as well, so the roots of existing programs might move.
