# Only 256 of the lab's variables are watched

Ids: break-jail3-3
State: fixed
Found by: an independent tester of the jail's later fixes

## How it showed

With 300 other variables set, as many environment modules would set them, member 2 read `QZWIND`, whose name is in none of the model's files. It got `0` for `50`, and `exec` exited 0.

## Cause

A job got the first 256 names in the order of the alphabet ([jail-4](jail-4-absent-settings.md)), and the rest were dropped with no word. One that the model's own files mention was still refused.

## Fix

A job gets up to 1,024 names. With more, `exec` and `program add` refuse to run.

## Test

The script `session` has 300 other variables, and then 1,100. The tester's script, which showed the wrong answer, no longer succeeds in `exec`.

## Cost

Each name takes 8 KiB of a job's memory, and one of its 4,096 forbidden ranges. A lab with over 1,024 must unset some.

## Attempt to break it

An independent tester, on 707707ae, read the change and ran the script `session`. Nothing else was tried.
