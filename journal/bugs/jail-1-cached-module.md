# A member's own `params.py` was ignored, and the lab's cached one ran

Ids: jail-1
State: fixed
Found by: the review of 7d183a9, of the jail

## How it showed

With `--file 'params.py=members/{1..2}.py'`, member 2 printed `wind 50` where a native run printed `wind 75`. `exec` exited 0.

## Cause

A given file with the size of the lab's file of that name got that file's time. Python judges its cache by size and time. The run
outside the jail made the same guess.

## Fix

A given file has its own time (see jail-5). If it is alike to the lab's file in size and whole seconds, but has other contents, it gets
the time of a fresh copy. The trial records the digest of the lab's file for that. Both runs use `Tree.TimeOf`.
Since [times-1](times-1-given-cache-seems-fresh.md#fix), such a file is one second newer instead.

## Test

`TestAGivenFileIsNotTakenForTheLabsOwn`. With the old guess: `{away 1699999940 1699999940} has the time 1700000000`. The reproduction
prints `member 2 is as it is outside the jail`.

## Cost

Workers learn the digest of a lab's file that a `--file` replaces.

## Attempt to break it

An independent tester, on 9232a38, reran the reproduction, which passes. A cache that is judged by which file is newer was still
fooled: see [break-jail-1](break-jail-1-labs-cache.md).
