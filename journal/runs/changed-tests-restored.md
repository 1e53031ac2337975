# Tests that were changed to make them strict again

[The weakened tests](weakened-tests.md) has the state of each old excuse.

| test | change | why |
| --- | --- | --- |
| `TestJobsOfUnknownLength` | Each row has a limit on replays. Six allow none, as at first. The others allow 1.5%, 16% and 26% of the work, just over what they take. | The owed share had no limit. |
| `program.txtar` | The liar's last attempt must have been granted no later than its verdict. | It would have missed a convict that is given the job again. |
| `TestAProgramThatHangsDelaysNoOtherBatch` | A second case, with one slot each, hangs in its first step. `rogue.c` has that deed. | It passed if one admission test waited for another (flaky-2). |
| the transcripts `absence`, `pairing` | Three stories have one more move, and one has one more worker. | They stopped before the job ended. |
| the simulator's operator | A night fails if an owner is suspended whose machines at most drift, unless a fault suspended it. | A drifter counted as a cheat. |
| `check/rules.py`, B3 and B4 | Two excuses are narrower. | See [that check](changed-tests-check.md). |
| `drill chaos` | A drop may be refused only while one of the batch's jobs shows a run, dispute, recall or unjudged root. | Under faults, it ignored every refusal. |
| `drill disputes` | The last wave's owners are not withdrawn, and a further batch must end. That takes about 20 s. Its script counts 82 outputs, not 80. | Its operator hid known-22. |
| `drill disks` | At the end, every node is stopped cleanly, and more jobs run. Its script counts 48 outputs, not 16. | No node ever loaded a saved ledger. |
| `matchesEach` in the ledger's tests | 40 line-ups in CI, where it had 15. | It was 40 at first. |
| `lost_at_work.txtar`, `endless_flip.txtar`, `TestEverySabotageWithNoSizeDeclared` | New. | Those cases had been left out. |
| `TestDisksSlowerThanTheLeadersLeaseStillCommit` | It has no lease. It requires that a heartbeat is answered while the disk hangs, and that the write commits on disks as slow as before. | [flaky-6](../bugs/flaky-6-smaller-races.md). Raft's own lease is no longer run against a slow disk here. |
| `TestTheLargerClusterWaitsUntilTheSmallerHasStopped` | The new nodes start in two steps, and one link is cut for a while. The old assertions follow. | flaky-6. |
| `TestAWorkerGetsNoExcuseForAStateThatItNeverUploads` | It is set up again, with more time, if the cheat was timed out before it answered. A failure is not repeated. | flaky-6. It used to hang then, or to pass and show nothing. |
| `TestNoRoleOfOneLabReachesAnotherLab` | Its set-up suspends the two colluders after their audit. Every assertion is as it was. | The audit did that by itself until the second fix of known-20. Since then a colluder often got the verdict that the test takes for the rogue's, and it failed 21 of 30 runs. |

## Verdict of an independent check

An independent tester read each change on e194e56. It ran the five named tests of the coordinator and the replica, and the scripts `program`, `lost_at_work`, `endless_flip` and `drill_disks`, once each, and they passed. It planted no bug.

| test | verdict |
| --- | --- |
| `TestJobsOfUnknownLength` | Stricter. Three rows still allow replays that the first version forbade, as promise 2 requires. |
| `program.txtar` | Stricter. It compares the liar's last grant with the verdict that the script has examined. |
| `TestAProgramThatHangs...`, `matchesEach`, the three new tests | They only add. |
| the transcripts | Stricter. No line was lost but the count of an unfinished batch, and each story now ends with the true root. |
| the simulator's operator | Stricter. An owner that a fault has once had suspended is excused for the rest of the night, and a suspension in one lab is not looked at. |
| B3 and B4 | Stricter, and each has a spoilt record. |
| `drill chaos` | Stricter. A batch with a job that has no agreed result still excuses every refusal, which the table above leaves out. |
| `drill disputes`, `drill disks` | Stricter. The first wave is withdrawn as before, and the new counts are the old ones and the added jobs. A clean stop's exit status is not checked. |
| `TestDisksSlowerThanTheLeadersLeaseStillCommit` | The old one did depend on the machine's speed. The new one is stricter about the follower, whose disk now hangs. But it is **weaker about the leader**: the test sends the heartbeat itself, so it would miss a leader whose own heartbeats wait behind its appends. |
| `TestTheLargerClusterWaits...` | As strict. Every old assertion follows, with all three new nodes linked. |
| `TestAWorkerGetsNoExcuse...` | As strict. It is set up again only if the case was never reached, and cannot pass without reaching it. |
| `TestNoRoleOfOneLabReachesAnotherLab` | As strict. It only restores its setting. |
