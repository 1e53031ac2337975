# Only 256 of the lab's variables are watched

Ids: break-jail3-3
State: open
Found by: an independent tester of the jail's later fixes

## How it showed

With 300 other variables set, as many environment modules would set them, member 2 read `QZWIND`, whose name is in none of the model's files. It got `0` for `50`, and `exec` exited 0.

## Cause

A job gets the first 256 names in the order of the alphabet ([jail-4](jail-4-absent-settings.md)), and the rest are dropped with no word. One that the model's own files mention is still refused.

## Fix

None was tried, for want of time. Each name takes 8 KiB of a job's memory, and one of its 4,096 forbidden ranges, so the limit can rise to about 1,000 and `exec` refuse beyond that.

## Test

`check/bugs/break-jail3-3.sh` is expected to fail.

## Cost

None yet.

## Attempt to break it

There is no fix to attack.
