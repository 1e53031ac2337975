# A test of memory measured nothing for one worker

Ids: flaky-jail-1
State: fixed, though the cause was only read
Found by: the developer of the jail, in a run of the tests of `cmd/twinstep`

## How it showed

`TestLargeStatesGoThroughADisputeInBoundedMemoryWhileSmallJobsFlow` failed once with `north peaked at 0 MB`, at a load of over 200.

## Cause

The test finds a process by its command line, once. A child that has not yet started its own program has the same, and soon ends. That is the likely cause. It was not repeated.

## Fix

The test looks again whenever its process has no memory. Its limits are the same, and a peak of zero still fails.

## Test

The test itself.

## Cost

None.

## Attempt to break it

An independent tester only read the change. Its limits are the same.
