# A pipe that was opened through `/dev/fd` kept its direction

Ids: b2-jail-13
State: fixed
Found by: an independent test of the jail, on 88c8937c

## How it showed

A script collected results in bash's `exec 3<> <(:)`. Each write failed, and the sum was 0 in place of 14.

## Cause

To open such a path only duplicated the descriptor, whatever flags were asked for.

## Fix

It makes a new end with the flags of the call. A named pipe is opened as by its name. To close one of two like ends wakes nobody, so a script with `<(...)` keeps its order of turns.

## Test

`TestAPipeThatIsOpenedThroughADescriptorHasItsOwnFlags` in `internal/sandbox/jail/kernel` fails without the fix.
The tester's script passes.

## Cost

The wait for the other end of a named pipe caused b2-pipes-1 and b2-pipes-6. A rank's standard output is still only duplicated.

## Attempt to break it

An independent tester: Pipes with no name that were reopened in each direction behaved as in Linux, through legs of one step. To open /dev/stdin on a named pipe now deadlocks (b2-pipes-1), and such a result of 88c8937c cannot be audited (b2-pipes-6).
