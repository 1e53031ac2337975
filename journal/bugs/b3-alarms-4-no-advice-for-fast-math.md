# The comparison did not say that -O2 cures a difference from -Ofast

Ids: b3-alarms-4
State: fixed, and then overtaken: `-Ofast` now gives [the lab's digits](../the-labs-estimates.md), and the advice is gone
Found by: a study of twelve real programs, on 810e1c4c

## How it showed

SPEEDY at `-Ofast` differed from a native run by 1.37 K after four days. `exec` said only that the processor gives other results.

## Cause

The instruction was named only with `--all`, and no flag of the compiler was.

## Fix

The line about an estimating instruction is always shown, and names `-Ofast`, `-ffast-math` and `-O2`. See [false alarms](../false-alarms.md).

## Test

The script `false_alarms`, with `reciprocal`. It also shows that the build at `-O2` has the same files outside.
