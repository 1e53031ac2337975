# A member that was left out came back at day 1

Ids: b2-tables-18
State: fixed
Found by: an independent test of tables, chains and the Python client, on 73c1dd27

## How it showed

The lab's `mkdir -p wed/2/plots` was taken for an output.

## Cause

The memo knew the members that had failed, and not those that it had left out.

## Fix

It lists them, and they count as failed ones, unless the folder has a `stdout`, as the copy of an output does.

## Test

`TestAMemberThatWasLeftOutDoesNotComeBackCold`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

None.

## What else was tried or weighed

To distrust every folder that the memo lacks would stop a lab from adding a member by hand.

## Attempt to break it

An independent tester: Its script passes. A copy of another member's output in the place of a left-out one went on rightly.
