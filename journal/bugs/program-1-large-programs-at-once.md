# Four large calls of `program add` took a node of 2 GiB to 1,964 MiB

Ids: program-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-storage2-4, on c713481f

## How it showed

Four programs of 490 MiB were added at once. Each was refused, but only after it had been read. [The node peaked](../runs/tester-break-storage3.md) at 1,540 to 1,964 MiB.

## Cause

The request is small, but its handler holds the whole bundle. It did not wait for memory, as [submissions](operator2-6-submissions-overrun-a-node.md) do. One call's bundle also came on top of the last one's garbage.

## Fix

The call waits for the same memory before it reads the bundle. After one of over 64 MiB, the node frees the garbage before it lets the next in.

## Test

`TestALargeProgramWaitsForMemoryBeforeItIsRead`. Without the fix: `it has not waited`. On a real node that was told that it had 2 GiB, four callers each sent a refused bundle of 490 MiB three times.
It peaked at 1,526 MiB before, and at 544 MiB now, in one run each.

## Cost

On a node of 2 GiB, programs of over about 100 MiB are added one after another.

## Attempt to break it

An independent tester read it, and sent 300 calls on 707707ae that claim a bundle of 400 MB and upload none. Each is refused, but makes the node collect its garbage: 8 ms of processor time for a call, against 2 ms. That needs a submitter's token, and was left as it is.
