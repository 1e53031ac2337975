# A constant number was taken for the first member's directory

Ids: break-final2-1
State: fixed
Found by: an independent tester of the fix of break-client4-1, on b7856093

## How it showed

Member N read `N/r`. With `exec -- ./m --threads=1 '{1..30}'`, every member but the first failed, and needed a cure. The outputs were then right, and `exec` exited 0, after 38 s.
ace4183 needed no cure, and took 20 s. Nor did `--threads=one` need one.

## Cause

The fix of [break-client4-1](break-client4-1-guess-changed-a-named-path.md) took the `1` for a path that all members name, and so guessed nothing in it.

## Fix

A bare number is not taken for a path.

## Test

The case `number` of the script `guessed_siblings`. The tester's script shows the cure on b7856093, and none on af9115a4.

## Cost

If all members do name a directory by a bare number, a guess can send its siblings' files, as at ace4183.

## Attempt to break it

The same tester, who did not write the fix, read it, and ran its 14 forms of arguments again on af9115a4. Every output was right, and the two with a constant number needed no cure.
A constant argument that names the first member's own file still costs one, as break-client4-1 says.
