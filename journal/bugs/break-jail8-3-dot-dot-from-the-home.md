# A file made by `..` from an open directory of the home was missing there

Ids: break-jail8-3
State: fixed
Found by: an independent tester of the jail's last fixes, on d7e9bb40

## How it showed

After `fchdir` to `~/work` and `creat("../beside")`, a job was told that `~/beside` is missing. 50c21cca was right.

## Cause

The second fix of [break-jail4-2](break-jail4-2-home-changes-the-folder.md) knew only of `chdir` as a way into the home.

## Fix

To open a directory there counts too.

## Test

The tester's script failed without the fix, passes with it, and is `check/bugs/fixed/dot-dot-from-directory-in-home.sh`. The script `home_apart` has the case too.

## Cost

Such a job sees its own files in both places again, as at 50c21cca.

## Attempt to break it

The tester who found it, on 001cbb4a, ran its 35 members again. That case was right, and none had become wrong.
