# A first restart file that a job listed overruled what last night had left

Ids: b2-lists-1, b2-lists-2, b2-lists-5
State: fixed. The fix of b2-plain-1 had brought back these wrong answers of 88c8937c
Found by: an independent attempt to break that fix, on b799cfcf

## How it showed

Each night listed `restart`, and then last night's output. The model began again from day 0, with exit 0, in three cases:

- Last night had made `restart` a link.
- The night before the last had rewritten it.
- `--keep` had left it out.

## Cause

That fix let every item of a record but a file's give way to a file that is listed by name. It had tonight's namelist in mind, and a first restart file looks the same.

## Fix

Only removals and modes give way. A link stands, and a job that needs a file which it lacks fails by name.

## Test

Three rows of `TestARecordGivesWayToWhatTheJobListsBeforeIt` had pinned the wrong rule. They now ask for the opposite, and failed before the fix.

## Cost

A namelist that is to replace last night's link, or a file that `--keep` left out, must be listed after the output, as the manual says of any two items.

## What else was tried or weighed

Nothing.

## Attempt to break it

An independent tester: Its three scripts pass. A directory that is listed before the output now loses the mode that last night gave it (b2-links-2).
