# Of two saved copies of one job's output, `exec` checked only one

Ids: break-client8-3, a twin of operator4-2
State: fixed
Found by: an independent tester of the fixes to the clients

## How it showed

A command was given two folders that had been saved from one job. One held the output that the cluster has accepted, and the other a wrong one, as from before a restore. `exec` could go on from both.

## Cause

The fix of [operator4-2](operator4-2-input-was-not-the-accepted-output.md) kept one copy for each job, and compared only that with the cluster's result.

## Fix

At most one of two such copies can be right, so `exec` exits 3 if they differ.

## Test

`TestAWrongCopyOfAnOutputDoesNotPassBesideTheRightOne` fails without the fix. The tester's script passes, and is `check/bugs/fixed/old-copy-of-replaced-outputs.sh`.

## Cost

None.

## Attempt to break it

The tester who found it read the change, and made the script stricter: it now drops the batch, so that the job gets the lab's own copy, and compares the output.
On 311ccb0f the sixth try exited 0 with a wrong output. On 5c16ac23 all 60 were refused.
