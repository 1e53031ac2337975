# A sound heir was limited for steps that it had inherited

Ids: b2-core-2
State: fixed
Found by: an independent test of the core protocol, on 88c8937c

## How it showed

A machine that drifts was killed between two shared checkpoints. Its heir went on from the earlier one, was put into a dispute that it could not answer, and ended with a suspicion of 3.

## Cause

The ledger took steps for inherited only if the heir's root continued the leaver's whole prefix. This heir had taken the last sections again, and got others.

## Fix

The ledger notes how many sections the heir has in common with that prefix ([one rule](../who-took-the-steps.md)). A difference within those gets no dispute and no suspicion. The refutation by a trusted replay had no such test at all, and now has the same one.

## Test

`TestAnHeirDoesNotAnswerForACheckpointThatIsOlderThanThePrefix` in `internal/protocol/ledger` fails without the fix. The tester's script passes.

## Cost

A new field in an attempt's record.

## What was not taken

The tester proposed that the heir sign the number. A liar would claim the whole prefix, and the outlines give the number anyway.

## Attempt to break it

An independent tester: Its script passes. With two machines that drift alike, the sound heir gets no suspicion, but is marked as a drifter (b2-takers-3).
