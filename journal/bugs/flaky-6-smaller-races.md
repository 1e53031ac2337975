# Smaller races in tests

Ids: flaky-6
State: fixed
Found by: the review of 7d183a9

## How it showed

Each of the tests below failed at least once on a machine that was overloaded on purpose, or had a slow disk.

## Cause

Each assumed an order or a speed that the system does not promise.

## Fix

| test | it assumed | now |
| --- | --- | --- |
| `TestABucketThatCannotStore...` and others that use `wantNobodySuspected` | exactly two runs, though a late delivery gets a spare run | No attempt may be silent or timed out. |
| `TestAWriteDoesNotWaitOnANodeWhoseDiskHangs` | that the leader stays | Another error counts only if that node saw its leader go. |
| `TestADropDuringABackup...`, the test of live logs, `rig.enrol`, `rig.job` | that a direct call never meets a node that stands aside | The call is repeated while the node is unavailable, as a client does. |
| `TestNoRoleOfOneLabReachesAnotherLab` | that its own audit does not end between two readings | The count of open recalls is left out of that comparison. |
| `TestScripts/native` | one verdict, though a slow liar gets the job again | The liar has a verdict, and nobody else has. |
| `accepted`, in scripts | that a batch takes under 20 s | It gives 20 s, then a minute, then three. |
| `TestProposalsAreTakenUpToTheLimit` | that 4 MiB are written quickly under the race detector | It is unchanged. CI runs its package by itself in that step. |

Three more needed an answer within 2 or 3 s, and each had failed once under overload. They were left at first, and mended later.

| test | how a delay failed it | now |
| --- | --- | --- |
| `TestDisksSlowerThanTheLeadersLeaseStillCommit` | The leader's lease of 2 s ran out. Frozen for 3.2 s at random moments, it failed 4 of 10 runs. | No lease runs. The followers' disks hang until each has answered a heartbeat, and then take 3 s as before. It passed 20 of 20 such runs. |
| `TestTheLargerClusterWaitsUntilTheSmallerHasStopped` | The test declares the old nodes lost. If they take over 2 s to report, a new node rightly goes on without them. Cutting them off for 3 s showed that. | Each new node lacks another node too, until it has heard from the old ones. A first attempt, a longer timeout for reports, still failed with that cut. |
| `TestAWorkerGetsNoExcuseForAStateThatItNeverUploads` | If the cheat took over 3 s to commit, or to read its question, it was timed out, and the test waited for ever. A sleep at either place showed that. | If the cheat was timed out before it had answered, the case is set up again with three times the timeout. It passed with a sleep at each of three places. |

## Test

The changed tests themselves. Most of these races have no reproduction that fails every time.
The first two of the last three fail with their bug planted: heartbeats that wait for the disk, and an override that passes over a smaller cluster. None was planted for the third.

## Cost

The race step of CI takes a few seconds longer.

## Attempt to break it

An independent tester, on 81179fb, read each change.

`wantNobodySuspected` had become weaker than it needed to be, since it let a failed run pass. It forbids that again. It still allows a run
that was cancelled, which a spare run needs.

`TestAWriteDoesNotWaitOnANodeWhoseDiskHangs` excuses another error only if the leader went before the time was up. With the bug planted, so
that a write waits on a hung disk, it failed in all three runs.

`native` no longer counts the liar's verdicts. No other worker's name in it starts with `l`, so it still forbids a verdict on anybody else.
`accepted` only prepares the batch that its scripts then test. Its limits did rise, but no script is about them. The repeated calls are
repeated only on `unavailable`, the comparison of labs loses only the count of open recalls, and the race step still runs every package.
These are as strict as before in what they are for.

An independent tester read the changes to the last three tests, on b7856093, and did not run them. It agrees with [the check of the restored tests](../runs/changed-tests-restored.md#verdict-of-an-independent-check).
The second and third are as strict, and the third is set up again only if it never reached its case. The first is stricter about the followers, but **weaker about the leader**, since the test sends the heartbeat itself.
