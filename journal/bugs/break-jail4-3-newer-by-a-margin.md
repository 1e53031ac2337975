# The second run made a given file only three seconds the newer

Ids: break-jail4-3
State: fixed
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

Member 2 took its table for stale only if its namelist was newer by a minute. Both runs kept the table, and `exec` exited 0. That is the answer after `cp -p`, and not after `cp`. 00d50ebd refused it.

## Cause

[The second run](times-2-only-a-later-member-compares.md#fix) moved the given files just past the lab's newest.

## Fix

It moves them at least so far that the oldest in doubt is from the second before the trial, as after a `cp`.

## Test

The end of the script `other_spellings`. The model that was accepted now fails by name.

## Cost

Given files move further, so a model in doubt that compares one with the clock or with its own outputs is refused more often.

## Attempt to break it

An independent tester read the change, and ran the script again, in which `exec` now gives no wrong output. It tried nothing else.
