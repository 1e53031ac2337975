# A job's second run believed a crash of the checking translation

Ids: break-blame-4
State: fixed
Found by: an independent tester of the fixes about hostile programs, by reading 707707ae

## How it showed

Only in a test. No copy is known that crashes where its original does not, so no worker was blamed.

## Cause

A job that has seen two orders of its files' times runs twice. A crash in the second run was put down to those times, which is a result. That dropped the doubt of the second fix of [break-steps-1](break-steps-1-jump-of-15-bytes.md).

## Fix

An error that may not come again stays one in the second run.

## Test

`TestASecondRunDoesNotMakeACopysCrashAResult` in `internal/sandbox/jail/whole`. Without the fix, it got the advice about the files' times.

## Cost

That of break-steps-1, in second runs too.

## Attempt to break it

An independent tester only read the change, on 649606fe, and found nothing.
