# Tests that the order of histories by lineage changed

| test | change |
| --- | --- |
| `TestARestoreWithoutANodeIsLaterByTheNodesThatBothHistoriesStarted` | It called `startedSince`, which compared claims, and [is gone](../bugs/break-storage7-1-old-majority-under-the-same-names.md). Its two assertions are now made on running nodes, and with claims that favour the wrong side. That the old node 1 stops is in `TestARestoreWithoutANodeStopsTheOldMajority`. That the old nodes do not stop the new one is in `TestARestoreWithoutANodeIsNotStoppedByThatNode`. |
| `TestASlowBackupDoesNotReplaceOneThatHasALaterSubmission` | It required that a file of an unknown history, with more commands, be replaced. That was [operator4-6](../bugs/operator4-6-backup-after-a-restore.md). It now requires that the file be kept. `TestABackupAfterARestoreReplacesOnly...` has the files of other histories that must still be replaced. |
| `TestKnownBugAnImageFromBeforeARestoreServesIfThereIsNoBucket` | Its case, a caller who has seen the restored cluster, passes now, and is in `TestAnImageFromBeforeARestoreStopsForACaller...`, on one node and three. The test that is expected to fail has a new caller, and is renamed. |
| `TestKnownBugANewTokenKeepsItsAddresses...` | It passes, so it has lost its mark and its prefix. |
| Python's `Rig` | `Moves` gave a token an address that the cluster had never had, and required the client to drop it. A node [now keeps such an address](../bugs/leads6-3-old-list-from-a-node.md), since it may be from a later move. So the rig is made at that address, and moved from it before it starts. `Moves` itself is unchanged. |
| `break-storage7-1.sh`, `break-storage7-2.sh`, `break-storage6-4.sh` and `operator3-13.sh` | They have moved to `check/bugs/fixed`, unchanged. |

## Verdict

An independent tester read these six changes on ee0e61e6.

- The test of `startedSince` is replaced by stricter ones, which passed three runs of three on a busy machine.
- The slow backup's test was wrong, since it required the loss of operator4-6. Files of other histories that must be replaced still are, on real processes too.
- The old case of the images is now required to pass, and the test that is expected to fail shows what is left. The test of a new token only lost its mark.
- Python's rig is as strict for a move. But the old one was not wrong: a node no longer corrects an address that it never had. That is a cost of the fix of leads6-3, and is recorded there.
- The four scripts are unchanged.
