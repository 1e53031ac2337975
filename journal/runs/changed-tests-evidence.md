# Tests that the fixes to timeouts changed

| test | change | why |
| --- | --- | --- |
| `TestKnownBugAProcessThatIsKilledForWantOfMemoryIsNoOutage` | Replaced by the two tests of [known-51](../bugs/known-51-referee-out-of-memory.md). | It asked for one remedy, an outage, which the test beside it forbids for a process that dies on an answer. The new ones ask for what the bug was about: no suspicion. |

## The check

An independent tester read this on 18ce5f0. The old test did ask for a remedy and not for the behaviour, and it was expected to fail, so it guarded nothing. The new ones are stricter: the scheduler's has a control, and fails without the fix.
Neither passes a killed process through the verifier, which the old one named. The tester did that [with real processes](../bugs/known-51-referee-out-of-memory.md#attempt-to-break-it). These commits change no other existing test, and their new ones use simulated time.
