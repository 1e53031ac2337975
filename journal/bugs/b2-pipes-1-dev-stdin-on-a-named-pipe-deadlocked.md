# `sort /dev/stdin <fifo` deadlocked

Ids: b2-pipes-1
State: fixed
Found by: an independent test of the jail's fixes, on ee4360d7

## How it showed

`./gen >p & sort -n /dev/stdin <p` failed with a deadlock. It runs at home, and under 88c8937c.

## Cause

Since the fix of b2-jail-13, that call waited for a writer. So does Linux, but there the reader opens long before `gen` ends. In the jail, `gen` keeps its turn to its end.

## Fix

To open an end of a named pipe again in the same direction never waits. To skip the wait only while there is unread data was not enough: a writer may print nothing.

## Test

`TestANamedPipeIsOpenedThroughADescriptorAfterItsWriterHasGone` in `internal/sandbox/jail/kernel` fails without the fix. The case that showed the bug passes.

## Cost

As in 88c8937c, such a call does not wait for a second writer, and with the same flags the two descriptors share a later change to `O_NONBLOCK`.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
