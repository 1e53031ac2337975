# A convicted machine worked on under a name that it had before

Ids: core3-4, operator3-6, core3-9

State: fixed

Found by: two independent testers, of the protocol and of the operator's commands, on 00d50ebd

## How it showed

One directory enrolled as `day`, and later as `night`. It was convicted as `night`. Started as `day` again, it was active, and vouched for 94 of the next 200 results.

## Cause

A key was compared with those of barred machines only when it was new to a name.

## Fix

A conviction or a quarantine now quarantines the owner's other workers with that key. A conviction also recalls what they vouched for.

**The second fix** reaches the records of other owners too, since an enrolment proves that it holds its key. Those owners keep their weight. A first form took that away, and failed `TestNoWorkerRaisesAWeightOrLowersAnotherPartys`.

## Test

`TestAConvictionReachesTheNamesThatItsKeyHadBefore` in `internal/protocol/ledger` fails without the fix. Both testers' scripts print `ok`.
`TestAConvictionReachesAKeyUnderItsEarlierOwnerButNotThatOwnersWeight` fails without the second fix, and the script of core3-9 prints `ok` with it.

## Cost

Machines that were cloned with one key are all quarantined for the fault of one. Each name must be reinstated by itself.

## Attempt to break it

An independent tester, on c96d8c91, had a convicted key work on for an owner that it had before (core3-9).

The second fix: An independent tester, on 707707ae, reran the three scripts, which pass, and read that an enrolment is signed with its key. One key had three names under two owners. A quarantine reached all three, and lasted through a restart of three nodes.
Each name could be reinstated. By reading, that does not give up the backlog of an earlier name, which costs runs and nothing else.
