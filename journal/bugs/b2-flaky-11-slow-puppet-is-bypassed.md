# On a slow machine, a test's question was withdrawn before it was answered

Ids: b2-flaky-11
State: fixed
Found by: a run of CI under the race detector, at a load of over 100

## How it showed

`TestAnAnswerNamesOnlyBlobsWhoseBytesTheWorkerHasSent` waited 180 s in vain for a verdict. It passed alone.

## Cause

The test was wrong, and the product right. The rig sets timeouts of ten minutes so that a busy machine causes none. But a late answer is bypassed long before its timeout: here after about 20 s.
The node then replays the job, refutes the cheat and asks it a new question. The test went on answering the first.

A pause of 25 s before the last answer shows it every time. One of 10 s does not.

## Fix

That test's timeout for answers is three hours, so no bypass comes in the test's three minutes. It asserts what it did.

The same search ran the whole package 60 times, on six to eight times as many processes as is usual for its cores. Two more kinds of failure came, both of the rig:

- A node ends a worker's stream when it loses touch with the log, or hears nothing for 30 s. A real worker dials again, and a puppet panicked (5 runs). It now dials again while it only waits or commits, at most three times, and repeats a commitment only on a new stream.
- `TestEachCredentialOpensOnlyItsOwnDoors` outstayed a stranger's connection, as in b2-flaky-9 (1 run). Each call has its own.

CI also ran the detector on everything at once. The packages that only compute now come after those that wait for a cluster.

## Test

The test itself. With the pause it fails with the old timeout, and passes with the new.

## Cost

None.

## What else was tried or weighed

- Three hours for every test of the rig. Two of them need a bypass: one then took 146 s, and one never ended.
- Draining the node's own slot. The answer would still be bypassed, and the test would depend on what follows that.
- Dialling without a bound, and repeating a commitment until it was logged. An independent reader found that weaker: a node that dropped a commitment would have passed. The other changes were judged as strict.
