# To quarantine a pool could stop every node for good

Ids: break-ledger3-1

State: fixed

Found by: an independent tester of the last fixes to the ledger, on e194e56, first with random entries

## How it showed

A step function failed while the referee checked the pool's replay, and the pool had been quarantined during that check. The node panicked in `Apply`, and again when it was restarted.
That was so in three runs of three, on one node. Every node applies the same entries. The node lived when the pool was drained instead, and so did ace4183.

## Cause

Since the second fix of [operator2-4](operator2-4-barred-trusted-machine.md), such a replay is a run of nobody: it is not trusted, and has no party. `stakeReplay` took every run that is not trusted to have one.

## Fix

A run with no party stakes nothing. The ledger's other look-ups of an attempt's party or owner were read, and allow for none.

## Test

`TestAPoolThatIsBarredAndThenCannotAnswerStopsNoNode` in `internal/protocol/ledger` panics without the fix. With it, the tester's script reaches the case and the job ends.
Eight of 10,300 runs of random entries had panicked, and none of 24,000 did afterwards. Those runs are now `TestNoOrderOfEntriesStopsANode`, and CI makes 10,000.

## Cost

None.

## Attempt to break it

An independent tester, on b7856093, ran the first tester's script again. It reached the case, the node lived, and the job ended.
The tester also searched for other look-ups of a party or owner whose result is used unchecked, and found none that a run of nobody reaches. It staged no new case.
