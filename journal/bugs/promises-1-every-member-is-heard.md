# An honest worker that was late or paused stopped counting

Ids: promises-1, promises-2, promises-3, protocol-2, known-30, and the free second draw of known-37

State: fixed

Found by: the review of 7d183a9, the promises, the protocol and the known limits

## How it showed

A liar's honest checker was paused for 12 s. Its attempt timed out, an accomplice was drawn, and the wrong result was accepted with no alarm. A late honest run was outvoted in the same way, and `wait` exited 0 even while its true root stood against the result.

## Cause

A worker counted as one of the pair only while it was in time. But an honest machine that is away cannot be told from a hostile one, so no number of other parties can speak for it.

## Fix

[Every member is heard](../../docs/internals/protocol.md#every-member-is-heard). The debt is the worker's, under one key, and begins with its grant, even for a first attempt that is lost alone. That goes beyond a prototype, in which any machine of the owner could pay, and a suspension released it. A drawn party owes too, and so does a worker whose root was refuted with no fault, since it may have drifted. A recall follows the same rule, so a missed draw there is no second chance.

The leader charges a replay to the owner that lost the run, and never for a draw that lapsed. While the trusted workers are behind, an owner with more such replays than results starts no job and ranks last.

The first form forgot a debt if its worker was marked as trusted for a moment. A simulated siege found that (seed 37). The search found that two colluders could still outvote a trusted replay that was late. A night of faults (seed 668) then lost a job whose replay stood: two mute parties won every draw for its second run. After 16 attempts, every party that is online is now ranked.

## Test

`heard_test.go` in `internal/protocol/ledger`. `CheckHeard` holds every acceptance and confirmation to the rule, in the simulator and in the exhaustive search. The old rules are among the planted bugs: a lost worker, a late one, a drift, a lapsed draw, and another machine of the owner. The reproductions pass. That of promises-3 no longer reaches its case, since nothing is accepted beside the late run. `TestNobodyIsToldThatAllIsWellWhileALateRootStands` plays it in the ledger.

## Cost

Each run that is lost for good, each drift and each silent liar costs a trusted replay. A job that no trusted worker can run ends as unresolved after an hour or more. `TestKnownBugAWorkerThatVanishesEndsAJobThatNobodyCanReplay` shows that. The ledger has new fields and one new command.

These are simulated nights of an eighth of the lab's, with one seed: `go test ./internal/testbed/sim -v -full -shrink 8 -trusted N -run WhatHearingCosts`. A cell has the ratio to the ideal time, and the replays.

| night | before | 24 trusted slots for 3,000 | 104 for 3,000 |
| --- | --- | --- | --- |
| the lab's: 5% leave each hour, and 2% are hostile | | 2.34, 239 | 1.04, 251 |
| honest, and 5% leave each hour | | 1.85, 117 | 1.11, 122 |
| the same with no sizes declared | 1.60, 0 | 2.36, 163 (*) | 1.40, 146 |
| a tenth stall | 1.04, 0 | 1.25, 85 | 1.02, 159 |
| a tenth turn stallers near the end | 0.96, 0 | 1.96, 89 (*) | |
| volunteers under fresh names do one run, and then give back | 1.11, 0 | 1.16, 56 (*) | 1.05, 123 |

"Before" is the review's figure for 7d183a9. It measured about 1.06 for the first two nights, at full size. (*) is from before owners that cost replays were held back.

On real processes, `drill attack` with 2 hostile machines in 42 had the coordinators replay 5% to 13% of the ideal's steps, where they had taken under 1%. No batch was slower for it.

Honest batches that are far longer than their trial cost replays too, since their runs are late: 15% and 26% of the work in two rows of
`TestJobsOfUnknownLength`, where there were none.

So a hostile party can hold up a night: one with a tenth of the slots that turns near the end nearly doubles it, if there are only 24 trusted slots. Fresh names could not.
A prototype that let a lone first attempt go, and let any machine of the owner pay, took 1.10 with 24 slots.

## Attempt to break it

An independent tester, on 7214b2c, reran the reproductions of promises-1, 2, 3 and protocol-2, which pass, and read the rule for a way to release a debt. None was found for an untrusted worker. A late checker beside a bad replay gave [break-ledger-1](break-ledger-1-replay-outvotes-a-root.md).
Only read: a trusted replay that is *lost* leaves no debt. That matters only if nothing else calls for a replay by then, as after the debtor's conviction.
