# An older input overtakes a newer one that is a copy of the lab's

Ids: break-final-2
State: fixed
Found by: an independent tester, who tried to break the fix of break-labs-3

## How it showed

The model `m A B` prints the newer of two files. The lab has `state/a`, 9 hours old, and `state/b`, 4 hours old. Each member has `n/M/a`, 5 hours old, and
`n/M/b`, which was made with `cp -a state/b`.

    twinstep exec --out ../runs --file 'state=n/{1..2}' -- ./m state/a state/b

Both members took `a` for the newer, and `exec` exited 0. At home, `b` is the newer after `cp -a`. It showed in 3 runs of 3 on 61f3788. **634636b was right, so the fix
of break-labs-3 brought it back.** 7d183a9 was wrong too. The control, in which the members' `b` has a time of its own, passes.

## Cause

As read: `a` replaces a file of the lab's, and becomes a fresh copy. `Tree.FreshCopies` has a later time for `b`, but `Tree.TimeOf` does not use it for a file with the time of the lab's.
So the inputs do not keep their order, though the documents say that they do.

## Fix

There are no fresh copies any more: see [times-1](times-1-given-cache-seems-fresh.md#fix). Two files of one `--file` are never in doubt, since one copy would bring both.

## Test

The script `times_beyond_doubt`. Without the fix: ``no match for `^new$` ``.

## Cost

That of times-1.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix, and ran the script `times_beyond_doubt`. Nothing dates a file anew, but for the one second of jail-1. No new case was tried.
