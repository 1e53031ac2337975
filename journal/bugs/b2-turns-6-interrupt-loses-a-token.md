# After Ctrl-C, `token create` printed nothing, though the cluster had the token

Ids: b2-turns-6
State: fixed
Found by: an independent attempt to break the fix of b2-restores-8, on 1ecf0da2

## How it showed

The bucket hung, and the operator ended the wait. `token` then listed an operator whose secret nobody had.

## Cause

The command died of the signal, before it could print. That fix had tested only a timeout.

## Fix

It catches an interrupt, as downloads do.

## Test

`TestAnInterruptedTokenCreatePrintsItsToken` failed first.

## Cost

None.
