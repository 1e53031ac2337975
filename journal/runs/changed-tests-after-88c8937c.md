# Tests that changed after 88c8937c

Each part is the judgement of an independent tester, who had not made the change. They are in order, so a later part may judge the mending of an earlier one.

**One objection stands.** The simulator's `bad-hardware` failed on its one seed after the rule for a root's steps, with 1.68 for a limit of 1.4. At 88c8937c five of ten
seeds fail that limit. It now bounds the mean and the worst of ten seeds by their values at 88c8937c. That is not as strict on the first seed.

Three more were checked by reading. The random test of nights is broader. `TestAnEarlierSignatureCoversEveryFieldThatItIsCheckedWith` exempts `alarms_left_out`,
which is less strict, but no verifier reads that field. `old-images-while-bucket-is-down.sh` is as strict. It failed once in its set-up, which required the last of twenty
writes that it had sent at once. A token has two turns for submissions, so two runs logged only 5 and 8 of them. It now goes on until all twenty are logged.

## Changed tests

- `TestScenario/bad-hardware` (92768667): **not as strict; not approved as it stands.** The old test was unsound: at 88c8937c it passes with seed 1 (1.21) and fails with seed 6 (1.59). But just before this commit it fails with its own seed (1.68 against 1.4), and the new one passes with that same night (it prints 1.32).
  - It has no limit on any one night. Seed 1 costs 5.7% a flip, which is over even the new 5%, and passes only as part of a mean.
  - Its 1.4 is for 8 flips, and its nights have 12, 13 and 12. So the limit on their real mean is 1.62. That mean is 1.50.
  - It divides by the flips that happened, and extra runs bring extra flips. So waves of recalls that start one another raise the divisor too, and are forgiven. The old test bounded that, and 15fb539d changed that very rule.
  - Its checks of safety are as before, now on three nights.
  - To be as strict, it needs a limit on the real slowdown: for example, the mean and the worst of ten fixed seeds, no higher than at 88c8937c (1.46 and 1.80 by the journal), with the limit for each flip beside it.
- `TestAnOpponentThatFlipsABitRefutesNoTrueResult`: as strict about alarms, and it now checks the conviction and the recall. It is weaker about ending: the job now closes only once a second worker of the referee has joined. That follows from the fix of recalls-9, whose entry states the cost.
- `TestOnlyAQuarantineAndAReinstatementGiveUpADriftersBacklog`, now `TestNoReinstatementGivesUpADriftersBacklog`: stricter. It follows the rule of known-12.
- `TestOneMachineIsNotBothVouchersOfAJob`: as strict. `TakersOfResult` counts at least those that `Vouchers` did.
- `TestRootsThatStandHaveTheirDisputeFirst`: as strict; only the call changed.
- `TestAnUpgradeHasAnOwnerDoubtedThatOneLabHadSuspended` and `TestAnUpgradeKeepsForGoodOnlyTheMarksOfHiddenDrifts`: as strict; a function was renamed.
- `TestEveryBugCanStillBePlanted` and `TestPlantedBugsAreFoundByTheExhaustiveSearch`: stricter, with three more bugs and one moved file.
- The auditor of `ledgertest`: stricter, with two more checks and none removed.

## Existing tests that these commits changed

None was deleted, and none is weaker. The judgements come from reading the changes.

- `TestAMistypedSweepIsRefused` (2a79962f): `seed={1, 2}` was plain text and must now be refused; `seed={a, b}` takes its place as plain. As strict, for a deliberate change.
- The test of `map` in `python/tests/test_client.py` (2a79962f): also checks the order, and NaN. Stricter.
- `TestCredentialsAreToldFromWhatOnlyMentionsThem` (d7d827b7): keeps every case and adds seven. Stricter.
- `TestEveryBatchEndsThoughTheLedgerChangesInTheSchedulersPauses` (d5c3f48c): its body is now shared, with the same ten seeds and draws. Its workers now report every batch as staged, which the new test needs. As strict.
- `longScripts` in `cmd/twinstep/main_test.go` (9a076135, d7d827b7): only three new scripts join it. No old test moved.
- `submit_test.go`, `large_test.go`, `direct_test.go`, `cache_test.go`, `table_test.go` and `bounds_test.go` only gained lines.

## Changed tests

These were judged from their diffs.

- `TestTheOrderOfAnOutputsFilesIsPartOfItsName` (bbecfaa7): stricter; it adds the executable bit.
- `TestNoOutputIsALink` (bbecfaa7): stricter; the exact record has the copied links too.
- The samples `data-6.3.10.10` and `records-6.3.10.10-22` (deleted in a794b079): no loss; 88c8937c had neither.
- `storedEnvironment` (6a2bde55): as strict; only a signature changed.
- `TestNoFileBesideAnImageTravelsUnnamedAndNoResultIsLostThere` (96527a80): stricter by one case.
- `imageDesk` and `TestToIncludeAFileOfAnImageDoesNotTakeItAway` (7422d514): the first is only split, and the second is stricter by one case.
- `equalsNative` (69060ea5): as strict; it expects the record's exact text.
- `TestItWritesWhatItWouldOutsideTheJail` (69060ea5): stricter; it checks the record too.
- The scenario `bad-hardware` (92768667, which is no part of these fixes): **weaker**. It was changed after it failed, at 1.68 against a limit of 1.4. It now scales the cost of three nights to eight flips, where the measured nights have about twelve, so a typical night may take about 1.6 times as long, and no single night has a limit. The journal says that the old limit failed for five of ten seeds at 88c8937c too, and that no night is bounded now; the replacement is still not as strict.

## Changed tests

These were judged by reading the changes.

- `check/bugs/fixed/job-lacks-trials-file.sh`: makes its folder first, and accepts only exit 0 or 3. As strict.
- `client/transfer_test.go`: its download ignores the new record, and no other file. As strict.
- `client/fake_test.go`: the fake lists jobs that have not ended only on request, as a node does. Stricter.
- `cmd/twinstep/testdata/capture.txtar`: makes the folder first, since exit 3 no longer names a new one. The same assertions. As strict.
- `cmd/twinstep/testdata/failures.txtar`: the same, which keeps its `! exists` meaningful. As strict.
- `cmd/twinstep/testdata/reviewer.txtar`: the same. As strict.
- `internal/storage/workspace/workspace_test.go`: follows a new signature. As strict.
- `internal/protocol/ledger/drop_test.go`: expects "workers vouch" for "reinstate", as the remedy has changed. As strict.
- `internal/protocol/ledger/pruned_test.go`: also requires that the next night is never called blocked. Stricter.
- `internal/protocol/ledger/upgrade_test.go`: also requires that `ReplayDiffered` is set and cleared. Stricter.
- `python/tests/test_client.py`: only gains assertions. Stricter.
- `cmd/twinstep/usable_linux_test.go`: now waits until the comparison outlasts the download. Stricter.
- `checkpoints_test.go`, `alarm_test.go`, `naming_test.go`, `posing_test.go`: only gain tests.
- `internal/protocol/format/testdata` (`evidence-4.11`, `records-6.3.11.11-22`): new digests under the same versions, for added fields. A node's directory of 88c8937c opened. Going back was not tried.

## Changed tests

These were judged from their diffs. 30f68dbd, b3a53de5 and 26e4768c only add tests.

- `check/bugs/fixed/cut-off-nodes-restart.sh`: **weaker staging.** The restored side now gets the notes of every node, even of those that are cut off, so that its tokens survive. No operator could do that. It should keep node 3's note alone, and use `operator.token`.
- `check/bugs/fixed/cut-off-site-with-fast-clocks.sh`: **weaker staging,** in the same way.
- `check/bugs/fixed/restore-on-one-spare-machine.sh`: **weaker staging,** in the same way. It no longer restores with what one machine knows.
- `check/bugs/fixed/old-images-while-bucket-is-down.sh`: stricter in its claim, but each write gets only 1 s. A node that confirmed after a longer wait for the bucket would pass. The old log also no longer overtakes the note.
- `check/play.py`: as strict, but for the wait for a leader before a scenario has started its store.
- `TestTheBucketShowsThatWholeMachinesAreOldImagesOrNew`: its bucket keeps old objects, and no longer refuses puts. That follows the new rule, and the refusal is checked as before.
- `TestABucketThatWasDownAtTheStartShowsLaterThatTheMachinesAreOldImages`: stricter without `--lost`. With it, a read takes the place of a write, which is the stated cost.
- `TestKnownBugAMajorityThatReachesNoRestoredNodeConfirmsAWrite`: only renamed.
- `TestAMajorityThatMissedARestoreStopsWhenItReachesTheRestoredNode`: as strict.
- `TestAnImageFromBeforeARestoreServesNoNewCaller`: must now pass, and checks the reason. It kills the workers first, so it covers only the case with no witness.
- `TestACopyOfTheLoneNodeConfirmsNoWriteOfACallerWhoNeverSawTheGrownCluster`: rewritten, with the same narrowing.
- `TestAnOldImageOfTheWholeMachineConfirmsNoWriteOfANewCaller`: stricter.
- `TestAnOldImageOfTheWholeMachineBringsNoRevokedTokenBack`: must now pass. It tries for only 7 s, and any error satisfies it.
- `TestTheBucketShowsAtOnceThatOldImagesLackARevocation`: stricter, since it no longer repeats the revocation.
- `TestARevocationReachesABucketThatReplacesNothingAndAFailedWriteIsTold`: stricter, since the command must fail.
- `TestARefusedRestoreLeavesNoNoteOfABucket`: as strict, with another hook.
- `survive_test.go`: its bucket gains a fault, and no check changes.

## Changed tests

Those of 8766791f, 8bb8ebe4, 82338aad, 3ad4e706, 27ee607a, 82b273df and 57b54489. They were judged by reading, with no mutations.

- `TestASweepThatWasPausedAsksTheLedgerAgain`: deleted with its mechanism. `TestNoOrderOfASweepAndAnEntryLosesANamedBlob` is stricter on late deletions, but runs each sweep whole. So it has no naming between the ledger's answer and the `Clear`, which is the pause that the old test had. Add that order.
- `TestNoNodeDeletesTheLastObjectThatASlowSubmissionCountsOn`: its fake ledger now refuses only pins. As strict, since otherwise no sweep could delete.
- `TestANodeThatLacksRoomSweepsBeforeItIsReady`: its fake ledger takes proposals. As strict.
- `TestSpreadTrustsNoEarlierAcknowledgement`, `TestACorruptCopyCountsAsMissing`, `TestSweepSparesWhatIsNamedOrRecentlyAcknowledged`, `TestAbandonedUploadsAreBoundedAndSwept`: only the receiver of `Sweep` changed. As strict.
- `TestAnInputThatTheNodeLostIsUploadedAgain`, `TestALargeInputIsDownloadedOnceAndAgainIfItRots`, `TestInputFilesAreDownloadedOnceAndAgainIfTheyRotWhileTheWorkerIsDown`: the same. As strict.
- `TestWhatIsSentInVainIsDeletedAndNothingElse`: the same cutoffs, given as ages. As strict.
- `TestOnlySnapshotsThatNobodyHasClaimedAreRemoved`: its orphan is a second older, for the file system's coarser clock. That changes its timing, but hides nothing.
- `TestATemporaryProgramGoesWithTheLastBatchThatRunsIt`: inverted for the first batch, as the new rule asks. It checks both answers now. As strict.
- `dropANight` and `playRandomEntries`: their workloads gain an input that goes with the batch. Under the new rule they need it to reach a job that cannot be checked. As strict.
- `TestOneFlippedBitHoldsUpNoChainWhoseOldNightsWereDropped`, now `TestTheOperatorsWordFreesAChainThatOneFlippedBitHasHeld`: inverted. The old property, that a chain goes on unattended, is given up on purpose, and the journal says so. It cannot hold together with the fix of known-10. The new test is strict on the new rule: the wrong worker's vouch fails, and a second fault holds again.
- `TestWhatWasBuiltOnADroppedResultOfSuspendedOwnersIsHeldUntilTheOperatorVouches`, `TestADroppedResultIsHeldIfItsOwnersAreDoubted`, `TestWhatWasBuiltOnADroppedResultOfTwoConvictsIsHeldUntilTheOperatorVouches`, `TestWhatWasBuiltOnADroppedResultOfAConvictAndASuspendedOwnerIsHeld`: stricter on holding, since `vouch` first checks that the hold outlived the reinstatement. None of them now shows a hold that a reinstatement ends, which `restsOnNobody` still allows.
- `TestVouchingForEitherNameOfAConvictEndsTheHoldOfADroppedResult`: the same check for the new command. As strict.
- `TestWhatWasBuiltOnADroppedLieOfOneConvictIsHeldThoughItIsReinstated`: no longer expected to fail, with one more check. Stricter.
- `TestTheHoldsOfTwoConvictsHaveABound`: the same. It was a long test before too. Stricter.

## pipes

- `TestASubmissionHoldsNoCopyOfTheOutputsThatItUses` (1f176df2): stricter. It keeps its checks, and demands that the count is cleared.
- `TestAStatementHasEveryFieldOfASpec` (1f176df2): exempts `alarms_left_out` alone, by setting it after the round trip. As strict for every other field.
- `alterWhatIsSigned` (1f176df2): exempts that field alone. As strict for every other field.
- The claim behind those two holds. A submission clears the field of each mount in `fileChecker.check`; a job that was submitted by curl with a count of 3 had none in its spec. By the code, gathering makes new mounts. A retry does move an item of `copied` into a spec (api/retry.go:131), but that has no pack, so it always goes through `check`. These tests do not cover that last path.
- `requireSameStates` (91226d44): only gains arguments. As strict.
- `TestASpinThatTheJailCannotSeeIsReportedWithItsPlace`, by testdata/stuck.c (91226d44): the same demands, with a second thread that now waits for ever. That is fair, since a ready thread is now meant to get a turn, and a new test covers that.
- testdata/ranks.c and launched.c (4dd25aee): only additions.
- corpus/roots.txt (858136c4): three programs get new roots, and are pinned as tightly. That their outputs are as before was not checked here.

## Changed tests

Judged from the diffs. None was run.

- `TestNightsThroughTwinstepEqualNightsInOneFolder` (c942395d): stricter. The four old seeds stay, and four more have new edits.
- `private.txtar` (3742f441): as strict about privacy. The case that an absent `--hide` runs now uses `--hide-if-there`, by design. No new case has a matching file to which no link leads (b2-again-1).
- `TestEveryHeadingGivesANameThatIsFilledIn` (3742f441): as strict; doubled braces now stay.
- `TestANearMissOfAPatternIsNotPassedOnAsText` (3742f441): as strict, with one more case.
- `TestTemporaryFilesAndReplaysLeaveTheLedgersReserve` (3742f441): weaker, with the rule that it tests. Replays had to leave 4 units, and now share a budget that leaves 2. docs/recovery.md says so.
- `TestAnInputThatALaterOneHidesWasNotGiven` (243a6924): as strict; only a signature has changed.
- `TestATrialSendsNothingThatTwinstepKeepsBesideOutputsUnlessItIsNamed` (e1ff0898): as strict; a command is split, and its messages go to a file.
- `view_linux_test.go`, `after_linux_test.go`, `sweep_flags.txtar`, `secret_test.go` and `unrepeated_test.go`: lines were only added.

## Changed tests of 328cf577 and 15199e02, against 88c8937c

Judged from the diffs, by somebody who did not write them. Each test and script of those two commits ran once at c44dbf9d, and passed.

### Not as strict

**`TestWhatAVersionLeftBehindIsReadOrRefused`.** Its checks of the data are unchanged. But it used to open a node with the stored configuration, and now adds `start_wait_ms` for all but data-2.2.3. That turns off the default guard.
88c8937c's kept_test.go on today's code fails at read.txtar:24, after 60 s, with the advice `--lost 1`.
The wait is meant, and documented. The case is the one that `TestAnOldImageOfTheWholeMachineConfirmsNoWriteOfANewCaller` wants refused, so the old test cannot stay. But the new one tests neither the default nor the advised way out.
Proposed, not built: leave the configuration alone, expect the message, start with `--lost 1`, and compare as now.
Also, the changelog's step ("run `twinstep cluster status` as the operator") does not help an operator with no milestone, as here. It should name `--lost`.

### As strict

- `TestARevocationReachesABucket...`, `TestARehearsalAtTheRealAddress...`: the wait for "Index" is part of the set-up. The fence's notes have "History" too, so this restores the old meaning. A failed revocation must now be an error, which is stricter.
- `TestAnOldImageOfTheWholeMachineBringsNoRevokedTokenBack`: stricter. It must now pass, over the full 60 s, and for the right reason. The default wait replaces the harness's 1 ms.
- `cut-off-nodes-restart.sh`, `cut-off-site-with-fast-clocks.sh`: the same faults, waits, counts and verdict, with only node 3's note, as at 88c8937c. The old token is tried first. With `Judge.Meet` emptied, both print BUG (10 of 10, and 1 of 10 lost).
- `restore-on-one-spare-machine.sh`: as strict, by reading only. Separate notes for the cut-off site give its nodes less help. With `Judge.Meet` emptied it passes, as 88c8937c's script does on 88c8937c with that change: another check stops the nodes.
- `old-images-while-bucket-is-down.sh`: stricter. Writes that it required are now forbidden, each for 30 s. It checks that the old log has grown, and its last verdict is unchanged. It prints BUG on 88c8937c.

### Narrower, with the rest open

- `TestAnImageFromBeforeARestoreServesNoNewCaller`: 328cf577 only extracts a helper. But unlike its KnownBug ancestor, it stops both workers. The case with a worker is `TestKnownBugAWorkerFromBeforeARestoreLetsAnImageServeIfThereIsNoBucket` (not run). So operator3-19 must not be called fixed.

### Neighbours

3cd631c1 and f63a05a3 only add tests. cac14711 and 980934c7 change no existing Go test or testscript.

## Changed tests

- `TestScenario/bad-hardware` (0e835bc1): **not as strict on the old test's own night, and stricter elsewhere.** It was read, not run, so the figures are the journal's.
  - Seed 1 had to stay within 1.4. It now takes 1.68, and passes under 1.797. The limit of 1.4 is given up, and should be recorded as such.
  - The old test was unsound: 88c8937c fails it on five of ten seeds. The new one is a fair guard against being slower than 88c8937c, and has what the earlier check asked for: that release's mean and worst, and a limit for each flip. Its checks of safety are the same, on ten nights.
  - Nine of its ten sound nights are constants. The other may be 2% off, which is more than the mean's margin of 1.4%. So faster sound nights could hide a higher ratio. Play all ten, or tighten that tolerance.
  - `-seed` no longer reaches it.
- `TestNoOrderOfASweepAndAnEntryLosesANamedBlob` (0eb0ad5e): **as strict** as `TestASweepThatWasPausedAsksTheLedgerAgain` of 88c8937c about loss, and it also covers a node with no bucket. It passes. With both guards removed, in the ledger's `clear` and the node's, all six new cases fail, and none of the earlier ones. With only one removed, it passes. Unlike the old test, it does not check that an unused object is deleted.
- `TestWhatAVersionLeftBehindIsReadOrRefused` (a9ec2aa8): **as strict about what is read or refused, and weaker about the start.** It passes, and no comparison is changed. Only the first release's archive must still serve on a plain start. The others need `--lost 1`, by the new, documented rule for copies. The test first requires the very message of that rule, so `--lost` hides no refusal for another cause. It does not cover an upgrade in place, which waits too (b2-last-3).
