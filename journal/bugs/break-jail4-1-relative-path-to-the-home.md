# A path from `HOME` that was made relative led nowhere

Ids: break-jail4-1
State: fixed
Found by: an independent tester of the fixes to a job's times, variables and home, on 707707ae

## How it showed

Python's `os.path.relpath` made `../../twinstep-home/o.txt` of `~/o.txt`. To write it failed, though it worked at 00d50ebd. And a later member was silently told that the lab's `~/wind` is missing, as it was at 00d50ebd.

## Cause

The [home's second name](break-jail-2-home-files.md#fix) was known only in absolute paths.

## Fix

A path that climbs from the working directory to the root, and goes on into the home, counts as made from `HOME`.

## Test

The script `other_spellings`. Without the fix: `written/job/log does not exist`. The first case now runs, and the second fails by name.

## Cost

None.

## Attempt to break it

An independent tester read the change, and ran the script again, in which `exec` now gives no wrong output. It tried nothing else.
