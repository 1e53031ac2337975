# An empty `LC_COLLATE` hid the lab's locale

Ids: break-jail4-4
State: fixed
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

With `LANG=en_US.UTF-8` and `LC_COLLATE=`, `strcoll` had the order of C, and `exec --jail-only` exited 0.

## Cause

The withheld part of [the locale](clients3-1-locale.md) was taken for an [empty variable](clients3-11-empty-variable.md), and travelled. The C library then asked for `LANG`, which a job lacks.

## Fix

A part of the locale never counts as empty.

## Test

A part of the script `other_spellings`. The model that was accepted is now refused for `LANG`.

## Cost

None.

## Attempt to break it

An independent tester only read the change, and found nothing.
