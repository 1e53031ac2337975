# A trusted worker that is known to drift confirmed other drifters

Ids: break-last-ledger-1, a twin of break-ledger-2

State: fixed

Found by: an independent tester of the last fixes to disputes and recalls

## How it showed

Three machines each had a drift verdict. One was a trusted worker, and stayed so. The other two agreed, and it made the replays that this calls for.
In three runs, 2 or 3 of 9 jobs had a wrong output accepted, with no alarm. In one of them `wait` exited 0. With the replays on the node's own worker, every accepted output was true.

## Cause

`mayErrAlike` is false as soon as one voucher is trusted, and a drift verdict does not end a worker's trust.

## Fix

A worker that has been seen to drift makes no trusted replay of a step function, whether it was trusted before or after (`TrustedWith`). It still replays executables, which cannot drift.
The ledger grants it no other job. In jobs that are open, its running replays are taken back, and its roots count as its owner's.
Each accepted result that it had replayed is recalled for another replay, however old, since the replay may have taken the place of an honest worker's root.

A change to `mayErrAlike` alone was rejected on paper. The job would still have had a replay that stands, so it would have asked for no other, and never ended.

The coordinators' own pool stays trusted. It runs on a node, with the referee's code, so it drifts only if the program has no one result or the nodes differ from each other.
One such program would otherwise take the last trusted workers from every lab.

## Test

`TestATrustedWorkerThatHasDriftedConfirmsNoOtherDrifters`, `TestAReplayThatIsUnderWayStopsCountingWhenItsWorkerIsSeenToDrift` and `TestWhatATrustedWorkerConfirmedIsReplayedOnceItIsSeenToDrift`
in `internal/protocol/ledger` fail without the fix. `TestATrustedWorkerThatHasDriftedStillReplaysExecutables` guards what stays.

The tester's script drains the pool, so its 9 jobs now wait, and `status` says why. It was mended to bring the pool back after 15 s. Its 6 accepted outputs were then true,
and 3 jobs still waited for a worker that had passed its admission test.

## Cost

The mark is for good, so the replays of step functions fall to the other trusted workers. A lab whose step function adds in a random order can cause that for all labs.
If no other trusted worker can run a job, it waits. The ledger's rules changed, so `StateVersion` is 16.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It was also in [the random entries](../runs/tester-break-ledger2.md). That found a job of two drifters that never ends, in [break-ledger2-3](break-ledger2-3-barred-pools-replay.md).
