# `exec` went on from outputs with an alarm, if last night had run with another kind of token

Ids: operator4-8, a twin of operator4-1
State: fixed
Found by: an independent tester of the operator's commands, on 50c21cca

## How it showed

Night 1 ran with a lab's token, and got alarms. Night 2 ran with a token for every lab, and exited 0 with wrong outputs. Its warning said that the command looks for alarms itself, which it did not.

## Cause

The memo had the batch's name without its lab, so the second token found no such batch.

## Fix

`exec` asks for the full name. A lab's token cannot see a batch of no lab, so it is refused such an output. Another lab's output is still a plain input, and the warning now says that no alarm will follow it.

## Test

`TestAChainOfExecsIsNotCutByAnotherToken` fails without the fix. The tester's script passes, and is `check/bugs/fixed/alarm-crosses-tokens.sh`.

## Cost

A lab that gets a `--lab` token in the middle of a chain must go on with its earlier kind of token, or from a copy.

## Attempt to break it

An independent tester, on 94cc51f5, reran the script, and passed a chain between two tokens of one lab, another lab's, one for every lab and an admin's, also in place.
All outputs were right. Only a lab's token after one for every lab was refused, as the cost says. Nothing was found.
