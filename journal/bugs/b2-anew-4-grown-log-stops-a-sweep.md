# A chain of sweeps is refused because the lab's own log has grown

Ids: b2-anew-4
State: open
Found by: an independent attempt to break the fix of b2-lab-17b, on 123415d1

## How it showed

The model appends to `log`. The lab ran it once by hand, and added the program again. `sweep --after` exited 2 with "you have changed your log". 88c8937c ran that chain.

## Cause

The fix of b2-lab-17b takes any file with other contents for an edit, if last night's output has that name too.

## Fix

None. A line that is added to a log looks just like one that is added to a namelist, and to pass the latter would lose the edit with exit 0. The refusal is documented, names its cure, and is the same under `exec`.

## Test

`TestASweepDoesNotHideAnEditBehindLastNightsFile`, in `cmd/twinstep`, has the refusal and both cures.

## Cost

Such a lab must once type what the refusal says.

## What else was tried or weighed

Nothing was built.

## A second reader

The dispute does not hold: a chain that ran rightly is refused. Not yet tried: pass if the output's file equals the lab's new one, or begins with it. That cures only some logs.
