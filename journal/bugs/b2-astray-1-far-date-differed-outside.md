# The run outside gave a file that is dated after 2262 another date than the jail

Ids: b2-astray-1
State: fixed
Found by: an independent test of the latest fixes, on 3220693e

## How it showed

The lab's `restart` was dated 2300, and a script printed that year. The jail said 2300, the run outside said 2262, and `exec` exited 1.

## Cause

The run outside gave its copies the number that stands for such a date (b2-mutes-1), since `os.Chtimes` can give no more.

## Fix

Those copies then get their true dates, by the system call itself. If the file system cannot hold one of them, all keep their numbers.

## Test

`TestTheRunOutsideHasTheLabsDateAfter2262`, in `cmd/twinstep`, failed before. The tester's script passes.

## Cost

None. A script that prints a date which the file system cannot hold, such as 2500 on ext4, is still refused.

## What else was tried or weighed

To give each date regardless would lose the order of those after 2446 on ext4. To fall back for one file alone would put 2500 before 2300.
The first form of the test had `--jail-only`, and so passed without the fix. Downloads still show 2262: see b2-mutes-1.

## Attempt to break it

An independent tester: Its script passes. No other input was tried.
