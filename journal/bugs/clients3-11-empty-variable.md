# A variable that was set and empty was unset in a job

Ids: clients3-11
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

With `SKIP_SEA_ICE=` exported, member 2 ran with that switch off, and `exec` exited 0.

## Cause

Empty variables were neither withheld nor sent.

## Fix

They are withheld like any other, so a job sees that they are set. One that the trial reads travels, since it has no value to keep at home. A repeated `exec` notices if that one has got a value.

## Test

The script `later_members`. The tester's script now has the native answer.

## Cost

A later member that reads the value of one fails by name. An empty variable that has travelled is among those that `verify --program` shows.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes. A later member that tests whether such a variable is empty fails by name, as the cost says, and was right at 00d50ebd. See also [break-jail4-4](break-jail4-4-empty-part-of-a-locale.md).
