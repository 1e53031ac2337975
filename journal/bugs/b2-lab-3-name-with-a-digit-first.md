# `{10m_wind}` reached the model as those ten characters

Ids: b2-lab-3
State: fixed
Found by: an independent test of a lab's week with `exec`, on 88c8937c

## How it showed

`exec` listed that name for the heading `10m wind`, but never filled it in, and exited 0. `{wind.speed}`, `{50, 100}` and `{0..15:5}` passed as text too.

## Cause

Headings and braces each had their own idea of a name.

## Fix

One set of characters makes both. Braces with only digits stay text, for regular expressions, unless a column has that name.
Braces that hold a heading as it was typed, or a near miss of a pattern, are refused with what to write. Braces after a `$` are the shell's, unless they hold only numbers, so `${1//,/_}` is no longer taken for a list.

## Test

`TestEveryHeadingGivesANameThatIsFilledIn` and `TestANearMissOfAPatternIsNotPassedOnAsText` in `internal/storage/batchfile` failed first.

## Cost

A command whose argument really is `x={1, 2}` now needs `--literal`, or a cell of a table. A list inside other text, such as `a[] = {1, 2};`, passes as before.

## What else was tried or weighed

`TestAMistypedSweepIsRefused` had `seed={1, 2}` as a sweep with nothing to vary. It now requires the refusal that names the mistake.

## Attempt to break it

An independent tester: The original script passes. `${10,20}` and `{{1, 2}}` have changed their meaning in silence (b2-inputs-6). Near misses such as `{ kappa }` and `{n=1, 2}` still pass as text, as before.
