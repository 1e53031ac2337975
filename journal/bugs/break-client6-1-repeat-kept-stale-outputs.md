# A repeated `submit` kept its outputs though the program had been added in a changed folder

Ids: break-client6-1
State: fixed
Found by: an independent tester of the fixes to the clients, on 6586a969

## How it showed

The lab changed its folder, and repeated `program add` and `submit --out`. Both exited 0, with the old outputs. One model counted its `*.obs` files, and said 1 where there were now 2.
One used its cache though the namelist had been touched. One lacked an optional file that had appeared. 00d50ebd refused all three.

## Cause

The fix of [clients3-7](clients3-7-repeat-after-program-add.md) took two versions for the same whatever their files' times and modes, and whatever else lay in the folder.

## Fix

Those must be the same too. A log cannot be told from a file that a job would look for, so this undoes a part of that fix: a refusal is the lesser bug.

## Test

The script `added_again` fails without the fix.

## Cost

If the first try has left a log or its outputs in the folder, or has written a file of the program again, the repeat is refused, as on 00d50ebd.

## Attempt to break it

An independent tester, on d9bff624, reran the three cases, and each was refused. A directory's time and the limit on a stack still gave stale outputs: [break-client7-1](break-client7-1-repeat-still-kept-stale-outputs.md).
So the fix of clients3-7 has been undone altogether, and this one with it. Every such repeat is now refused.
