# `verify` refused the outputs of a job called `.5`

Ids: leads-4

State: fixed

Found by: an independent tester of the clients, by reading

## How it showed

In a test, the right folder of a batch was said to lack the output of the job `.5`.

## Cause

The check of a folder skipped every name that begins with a dot.

## Fix

It skips such a name only if no job has it.

## Test

`TestAJobWhoseNameBeginsWithADotIsCheckedLikeAnyOther` in `internal/storage/receipt` fails without the fix.

## Cost

None.

## Attempt to break it

An independent tester, on 7f5ba05d, ran the jobs `.5`, `.x` and `1.5` on a cluster. Their folder matched the receipt. With `.5` changed or removed, `verify` exited 1. Nothing was found.

Another, on e194e56, found the same for `.5`, `.a.b` and `..x`, also with a stray `.DS_Store`. The names `.` and `..` are refused.
