# Night 2 ignored the lab's edit of its namelist

Ids: b2-lab-17
State: fixed
Found by: an independent test of a lab's week of work, on 88c8937c

## How it showed

The script ran `sed -i` on the namelist. The lab then changed its own, and night 2 ran with the old one.

## Cause

The whole output was laid over the lab's folder.

## Fix

`exec` refuses if an inherited file hides one that the lab has changed since, and differs from it. It prints `--file NAME` and `--hide NAME`. Only the lab knows which it means.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder` and `TestTheLabChoosesBetweenItsEditAndLastNights`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One `lstat` for each inherited name.

## Attempt to break it

An independent tester: A plain edit was refused, and both advised flags gave the right file on that night and the next. Before night 3, a namelist replaced by mv or cp -p is ignored (b2-chains-3).
