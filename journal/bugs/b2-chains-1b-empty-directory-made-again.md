# A later night lacks an empty directory after `mkdir -p`

Ids: b2-chains-1b
State: a limit: [the argument](../wrong-results.md)
Found by: a test of what an earlier fix had left open

## How it showed

Night 1 removed `work`. The lab ran `mkdir -p work`, and night 2 did not find it.

## Cause

No job changes the lab's folder, so `work` was still there, and `mkdir -p` did nothing.

## Fix

None. The disk is the same, in every time and inode, whether or not the lab has typed that. At home the two cases give different answers. `touch work` does leave a trace.

## Test

`TestKnownBugAnEmptyDirectoryThatTheLabMakesAgainIsMissing`, in `cmd/twinstep`, is expected to fail.

## Cost

None.

## What else was tried or weighed

To refuse whenever a job has removed an empty directory of the lab's would stop chains that give right answers. To remove it from the lab's folder would break the promise that no job changes that.

## Attempt to break it

An independent tester: The dispute holds for mkdir -p, which leaves no trace, but the answer is still wrong in silence and the page on nights does not say so. After touch, rm with mkdir, or mkdir -p of a subdirectory, the job found it. install -d -m 750 does leave a trace, and the directory is still missing (b2-stages-14).
