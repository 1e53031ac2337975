# A call was refused, though another try of it had just taken effect

Ids: replica-11
State: fixed
Found by: an independent tester of replication, by reading

## How it showed

Only in a test that stages it. One try of a call is refused. Before that refusal is in the log, things change, and a try that was held up takes effect. The caller got the refusal.

## Cause

The fix of [replica-1](replica-1-refused-call-took-effect.md) logs a refusal, so that no later try does anything. It did not look whether another try had got there first.

## Fix

If another try has finished the call with a write meanwhile, the answer is `unavailable`. The client then tries again, and sees what that try has done.

## Test

`TestACallIsNotRefusedIfAnotherTryTookEffectJustAfterTheRefusal`. Without the fix the answer is `not_found`.

## Cost

One more read of the ledger for each call that has an id.

## Attempt to break it

An independent tester only read it, on 8c6bdd84, and found nothing. The race was not staged on real processes.
