# `exec` refuses a sound model, because its inputs are dated in the future outside the jail

Ids: break-final-3
State: fixed
Found by: an independent tester, who tried to break the fix of break-labs-3

## How it showed

The model writes the file `next`, and prints the newer of that and `state/r3`. The lab has an old `state/r1`. Each member has `n/M/r1` to `n/M/r3`, an hour apart and days old.

    twinstep exec --out ../runs --file 'state=n/{1..2}' -- ./m state/r3 next

`exec` exited 1: `the jail gives it other results than it gets outside, and twinstep cannot tell why`. The jail's answer was the right one, and nothing wrong was accepted.
On 61f3788 it showed in every run with 3, 10 and 120 files, and in none of 3 with one file. **With 120 files, 7d183a9 and 634636b both ran it, so the fix of break-labs-3 brought it.**
The control, in which the lab has no `state/r1`, passes.

## Cause

Fresh copies are dated a second apart, from the trial onwards. The jail's clock begins after the last. The real clock does not, so outside they are newer than what the model writes.

## Fix

There are no fresh copies any more: see [times-1](times-1-given-cache-seems-fresh.md#fix).

## Test

The script `times_beyond_doubt`, with 120 files.

## Cost

That of times-1.

## Attempt to break it

An independent tester, on 8c6bdd8, read the fix, and ran the script `times_beyond_doubt`. Nothing dates a file anew, but for the one second of jail-1. No new case was tried.
