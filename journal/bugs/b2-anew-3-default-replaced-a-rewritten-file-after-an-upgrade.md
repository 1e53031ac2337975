# The lab's default took the place of a rewritten file after an upgrade

Ids: b2-anew-3
State: fixed
Found by: an independent attempt to break the fix of b2-upgrades-1, on 123415d1

## How it showed

Night 1, on 88c8937c, tuned the lab's `params`. Night 3, after the upgrade, read the default and exited 0.

## Cause

The check asked only about names that the trial had missed.

## Fix

It also asks if the program has the lab's file, an older output has other contents under that name, and the lab's is older than that night's memo. A large file that travels as an input is not checked, and the limits of b2-upgrades-1 remain.

## Test

`TestANightWithNoRecordGoesOnOnlyAsTheLabSays`, in `cmd/twinstep`. This fix has since given way to [one refusal](b2-upgrades-1-first-night-lost-older-files.md).

## Cost

A lab that means its own file must `touch` it once.

## What else was tried or weighed

We first compared the lab's time with the saved file's. Our test passed, but the tester's script did not, with the outputs of the real earlier release.

## Attempt to break it

An independent tester: Ran only the script again. It meets the refusal.
