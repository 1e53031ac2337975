# The old replay of a barred pool held up its job

Ids: break-ledger2-3

State: fixed

Found by: an independent tester of the fixes to the ledger, on 010b547, first with random entries

## How it showed

A node's pool was quarantined and reinstated. A result that it had replayed was then recalled, while most of the weight was offline. The recall was still open 90 s after a later night had ended, beside an idle pool.
`status` said that the coordinators would make the check. It ended at ace4183, and with no quarantine.

Two twins showed only in the ledger's tests. Such a replay overruled an honest run in a recall. And a job of two drifters asked for nothing more, and never ended, if its pool was barred between its replay and its delivery.

## Cause

Since [operator2-4](operator2-4-barred-trusted-machine.md), such a replay no longer counts. But it still stood, and several rules take a replay that stands as the last that a job needs.
Another worker's replay becomes its owner's run, but a pool has no other owner.

## Fix

When a job is recalled, such a replay of the accepted root becomes void. In a job with no outcome it still stands, so any party may be drawn beside it, as before. If those who agree there may err alike, the job asks for another replay.

Those three rules have since given way to one: [such a replay becomes a run of nobody](operator2-4-barred-trusted-machine.md), in every job. The tests below are unchanged.

## Test

`TestTheOldReplayOfAPoolThatWasBarredCountsForNothingInARecall` and `TestAJobOfDriftersGetsAnotherReplayWhenItsPoolIsBarred` in `internal/protocol/ledger` fail without the fix. The tester's script passes. The rule for the draw has no test of its own.

## Cost

A recalled job that needed a replay, and had it from such a pool, needs another. A third party's run used to do.

## Attempt to break it

An independent tester, on e194e56, reran the script, which passes. The rule that took the place of these three could stop every node: [break-ledger3-1](break-ledger3-1-barred-pool-stops-the-nodes.md).
