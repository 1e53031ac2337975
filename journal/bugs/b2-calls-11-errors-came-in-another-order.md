# A call with two faults got the other error number

Ids: b2-calls-11
State: fixed
Found by: the comparison of random sequences of calls with Linux, on 73c1dd27

## How it showed

`pread` with a negative offset gave EBADF or ESPIPE in place of EINVAL, and `readlink` accepted a size of 0. `copy_file_range` within an empty file gave EINVAL in place of 0.

## Cause

The jail looked at the descriptor or the path first, and took an empty file for a device.

## Fix

`makesNoSense` refuses such arguments first, and `mayCopy` has Linux's order.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 2, 11 and 19. Seed -116 showed that the first fix had missed an empty file of the lab's.

## Cost

None.

## What else was tried or weighed

The test could have accepted any error for any other. It would then miss those that programs tell apart, such as EEXIST and ENOENT.

## Attempt to break it

An independent tester: Forty random sequences of calls were restored at every second step, in plain, translated and checking runs. No state differed or was refused.
