# Tests that the fixes to timeouts changed

| test | change | why |
| --- | --- | --- |
| `TestKnownBugAProcessThatIsKilledForWantOfMemoryIsNoOutage` | Replaced by the two tests of [known-51](../bugs/known-51-referee-out-of-memory.md). | It asked for one remedy, an outage, which the test beside it forbids for a process that dies on an answer. The new ones ask for what the bug was about: no suspicion. |
