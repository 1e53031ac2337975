# Four large retries took a node of 2 GB to 2.6 GB

Ids: break-storage2-4
State: fixed
Found by: an independent tester, who tried to break the fix of operator2-6, on 8c6bdd84

## How it showed

Four labs each retried a cancelled batch of a million jobs at once. The node peaked at 2,635 MiB, and no retry had ended after 150 s. A second run was like it.
One after another, they took it to 1,547 MiB.

## Cause

[That fix](operator2-6-submissions-overrun-a-node.md) goes by the size of the request. A retry's request is small, but its handler holds a whole batch.

## Fix

A retry waits for the same memory before it reads its jobs. Each job that it may run again counts as 32 KiB, the largest input that the ledger holds itself.

## Test

`TestALargeRetryWaitsForMemoryBeforeItReadsItsJobs` fails if the retry takes no room. The tester's script now peaks at 1,656 MiB, and all four end within 92 s.

## Cost

The estimate is high. So on a node of 2 GB, a retry of over about 6,000 jobs is not handled beside a large submission, or another such retry.

## Attempt to break it

An independent tester, on c713481f, reran the script, which peaked at 1,671 MiB. Four retries of 300,000 jobs at once ended within 17 s, with the node at 1,118 MiB at most.
Small submissions beside them were all confirmed, and waited 3 s at most. Nothing was found.
