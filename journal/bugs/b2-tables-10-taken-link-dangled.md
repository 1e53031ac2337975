# A taken link dangled, and the member started cold

Ids: b2-tables-10
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

`out/latest -> ../restart.in` was taken as `restart.in`, with the same target.

## Cause

A link was renamed with no regard to where it led.

## Fix

A link that is taken by itself stands for the older file to which it led, or else is made to lead where it did. The memo has the files that a night took under other names, since its record lacks them. If nothing has the file, a job that reads it fails by name.

## Test

`TestATakenLinkDoesNotDangle`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

One more item in the memo for each renamed take.

## What else was tried or weighed

The first fix only failed by name in the tester's case. `TestATakenLinkMayLeadToWhatItsNightHadTaken` is for the second.

## Attempt to break it

An independent tester: Its script passes. The change was read, and no other input was tried.
