# Tests that the fixes to disputes and recalls changed

| test | change | why |
| --- | --- | --- |
| `TestAnExposureRecallsOnlySoMany...` | Its day passes on the cluster's clock too. | edges-4: a leap of the wall clock alone must not end a search. |
| `search_test.go`, `key` | Leaves out the new date of a commitment. | It only dates things. |
| `TestATrustedReplayInARecallRefutesTheAcceptedRoot` | Wants the refutation after the witness has answered, and not before. | protocol-1: it required the bug. |
| `TestAnAcceptedJobThatFailsOnATrustedReplayGetsAnAlarm` | The replay answers as the witness before it delivers. | protocol-1. |
| `resubmit.txtar`, Python's `test_a_batch_runs_and_submitting_it_again...` | A repeat with a larger trusted share must be refused. The warning is tested with other options. | protocol-8: they required the bug. |
| the transcripts `absence`, `colluding`, `pairing`, `recalling`, `accepting`, `handing-back` | A job with an unheard worker "needs a replay". Stories that no longer ended have a last move, the replay. | promises-1: they accepted a result without that worker. |
| `TestALiarCannotLeaveALostGambleByAStagedDrift` | The last run is a trusted replay. | A drift's place is taken by one. |
| `TestADrawForAnotherRootCannotBeSavedUpToEndARecall` | Wants no result while the run is saved up, and then the true root. It wanted an alarm. | The lie is no longer accepted. |
| `TestColludersCannotLearnThatALieWillEscapeTheTrustedShare` | Reads whether the job was picked, and not whether it needs a replay for any reason. | Every job in it now needs one, for its drifters. |
| `TestAGambleIsFreeIfItsBatchStopsBeforeTheCheckEnds` | Replaced by `TestAStopForgetsNoCheck`. | It required protocol-3. |
| `TestARecallEndsWhenALateRunHasDeliveredTheSameOutput` | The late run is in the recall, and not from before the acceptance. | Nothing is accepted beside a late run. |
| the search | Checks `CheckHeard`, counts late runs too, may grant a job again to a worker that lost it, and keeps lapsed draws in a position's key. | Stricter. |
| the simulator's `checkPairs` | Replaced by `CheckHeard` in the auditor. That has none of its exceptions, and applies to true results too. | Stricter. |
| planted bugs | Four old rules are added. "forget a draw that came to nothing" is planted in the new rule. "ignore a root that comes after acceptance" is gone. | No move of the search gives such a root now. |
| `wantUnharmed`, `ratios`, `TestTheEndOfABatchWaitsOneLease...`, `TestAMuteCheatSoonGetsAlmostNoWork` | Replays for which `OwedReplay` holds are counted apart. The limits stand for all others. | Promise 2 requires those. |
| `TestOtherBatchesInItsQueue...`, `TestABusyFleetTakesOverAJob...` | Allow one replay, for their one job whose worker is gone. The times are the same. | The same. |
| `TestAPartyThatLostOneRunIsDrawnAgain...` | Renamed. Wants the same worker to run the job again, and no second draw. | There is no second draw. |
| `TestANewLeaderDoesNotMoveARunThatItHasYetToHearOf` | The trusted worker is as slow as the others. | Its replay ended the job before the test looked. |
| `TestAFalseEarlyExitCannotKeepTheTrueRunFromEnding/late` | Wants no wrong output at all. It wanted one with an alarm. | It required protocol-2. |
| `TestALateRunOfUnknownLength...`, `TestAStallerCannotKeepTheDecidedJob...` | No longer require that the staller keeps a decided job open for a while. With no trusted worker, the job must end unresolved after an hour. | A replay calls the run off. Without one, the job cannot be accepted. |
| `invitation_test.go`, a volunteer with a convicted one's name | Is not quarantined. One with its key still is. | known-28: it required the bug. |
| `failures.txtar` | `report` says `check-first` for an ignored restart file. | known-32. |
| `TestABatchThatWasStoppedEarlyIsToldToAuditUntilItHas` | Replaced by `TestAWorkerWhoseCheckWasGivenUpHasItsResultsAudited`. | A stop no longer calls checks off, so only one that was given up calls for an audit. |
| `TestTimeWithoutALeaderCountsAgainstNobody` | Within the same minute, the job must have stopped waiting. A refuted worker's question must be closed 15 minutes later. | promises-6: it required the bug. |
| `measure/accept` | `replayed` leaves out the jobs in which a worker gave no root that counts, and `owed` reports those. A replay for a lapsed draw still counts against the limit. | Promise 2 requires them. |
| `drill attack` | The limit of 1% leaves out one finished replay for each job with a worker that was not heard. `OWED` shows those. | Promise 2 requires them. They were up to 13% of the ideal's steps. |
| `drill disputes` | The nodes' own workers are drained until the disputes are held, and reinstated before the crash. | On a busy machine, 7 of 6,000 jobs never had a dispute to hold. A replay can now take a late run's place. |
| `TestJobsOfUnknownLength` | Allows the replays for which `OwedReplay` holds, in the rows that already allow wasted runs. It allowed none. The limits on time and waste are the same. | Promise 2 requires them for a worker that is late for too long. Two honest rows now have them, for 15% and 26% of the work: that is a cost of promises-1. |
| `TestAnExposureRecallsOnlySoMany...` | Its two cases now expose the worker by a drift. Two more convict it, and want results of any age, and 4,096 of 4,100. | known-29: it required the bug. |
| `TestKnownBugALongChainIsTrustedBeyondWhatWasRead` | Replaced by `TestADoubtfulAncestorCountsHoweverLongTheChainIs`. | known-32: it wanted no `yes` for any long chain, even a sound one. The new test has a real chain. |
| `search_test.go`, `key` | Leaves out an attempt's new `stretch_draw`. | known-37: it is a random number, and the question that it chose is still in the key. |

## The check

An independent tester read the changes to the counting of replays, to the checks of the search and the simulator, to `hedging_test.go`, and to the scheduler's tests. The other rows were judged only by this table, and its last four rows came after the check.
Each old test did require a bug, or forbade a replay that promise 2 needs. The counting was looser than the table says:

| where | what was let off | now |
| --- | --- | --- |
| the simulator: `wantUnharmed`, `ratios` | Every replay of a job that had ever had a late or lost run, even once that root had come or a replay stood. | A replay is counted apart only if a member is unheard when it is granted. The limits hold. |
| the scenario `deserted-night` | The owed replays were taken off twice, which loosened the limit on the referee's checks. | Mended. |
| `drill attack` | One replay for a job with a late run, even if that run had ended first, or with a run that was called off. | Left. It is at most one run for each such job, and a job with no mishap is still held to the limit. |
| `measure/accept` | The same, for a run that was called off. | Left. |
| the scheduler's own tests | At most one replay for each job with a mishap. | Left. |

Changed with the fix of break-ledger-1: in `TestCommandsThatDoNotFitChangeNothing`, `TestAJobThatHasEndedGetsNoMoreAttempts` and the transcript `colluding`, the replay answers as the witness before the output is delivered. Every assertion is as it was.

An independent tester read the change to `TestJobsOfUnknownLength`, and ran it. The old line cannot hold together with the fix of promises-1, and the two rows that allow no waste
still allow no replay. In the other seven it is **weaker**: `OwedReplay` holds for any late run, so the owed share has no limit of its own. Only the limits on time and
wasted runs bound it. The shares were as stated, and 1.2% in the row with creepers.

## After the first full run of the long tests

| test | change | why |
| --- | --- | --- |
| `TestThePromisesHoldThroughANightOfFaultsInDisputes` | It is new, and `TestPlantedBugsAreCaught` plays it too. The other nights, their seeds and the planted bugs are unchanged. | With promises-1 fixed, the usual 300 nights no longer caught "accept over an unrefuted attempt", which took 973. Nights in which both sides of a dispute are paused reach it. A stricter check alone did not. |
| `program.txtar` | The liar must have confessed once to the attempt of the verdict, and to nothing but the same lie. It had to have confessed only once. | It failed once on a busy machine, where the liar was given the job three times. The likely cause is a late answer, after which the job is rightly given out again. |

## A last check

Another independent tester read these changes on 5b4fefd.

| test | verdict |
| --- | --- |
| the nights with frozen disputes | They only add, and use simulated time. 40 seeds passed. That they catch the planted bug was not run again. |
| `program.txtar` | **A little weaker.** The old line was wrong, since a late answer rightly has the job given out again, though that cause was not proved. The further lies have no limit, so it would miss a convicted worker that is given the same job again. Any other misdeed still fails it. |
| `TestAnExposureRecallsOnlySoMany...` | As strict. Both old limits are still tested, for a drift. |
| `TestADoubtfulAncestorCountsHoweverLongTheChainIs` | It asks for something else. The old test forbade `yes` for every long chain. This one wants the doubt found beyond what was read, and not in another chain. That is the right rule. |
| `search_test.go`, `stretch_draw` | As strict as before. The search may merge positions that differ only in that draw. |
| the three that changed with break-ledger-1 | As strict. Each has one more answer, and the same assertions. |
| `TestATrustedReplayInARecall...`, `TestARecallEndsWhenALateRun...`, `TestAFalseEarlyExit...`, `resubmit.txtar`, `failures.txtar` | As strict, or stricter. |
| `invitation_test.go` | It reverses the rule for a name, as known-28 requires. The rule for a key is still tested. |

A third tester read what that check left out. [The restored tests](changed-tests-restored.md) have what was mended, `program.txtar` and `TestJobsOfUnknownLength` among them.

| test | was the old one wrong? | verdict |
| --- | --- | --- |
| the transcripts `accepting`, `handing-back` | Yes: they let other parties stand in for a worker that was not heard. | As strict. No move changed. |
| `recalling` | Yes, for the same reason. | As strict. Each story that lost its acceptance has gained the replay that ends it. |
| `absence`, `pairing` | Yes. `pairing` even accepted a wrong result over a late honest run. | **They were weaker.** Three stories that used to end stopped short: one of `absence` with nothing accepted, and two of `pairing`. Each now goes on until the true root is accepted. The story of a root that comes after acceptance is gone, as promise 2 requires. |
| Python's `test_a_batch_runs_and_submitting_it_again...` | Yes: it wanted only a warning for a larger trusted share. | Stricter. It wants the refusal, and still tests the warning. |
| `TestAnAcceptedJobThatFailsOnATrustedReplay...` | Yes: it condemned a result on a replay's word, before that replay was the witness. | As strict. It has one more answer, and the same assertion. |
| `drill disputes` | Yes: it needs a dispute in every job, which the system does not promise if a replay takes a late run's place. | As strict. The trusted workers are back before each crash, and every check is the same. It no longer shows that no replay starts while the disputes are set up. |

## The second fix of known-20

Each required that an owner be suspended for a step function's root, with no fault of its own.

| test | change |
| --- | --- |
| `TestAnAuditRaisesOneAlarmForAWrongResultAndRewritesNothing`, `audit.txtar` | They want both owners in doubt or counted as wrong, and not suspended. The new `TestAnAuditOfAnExecutableSuspendsBothOwners` wants the suspension. |
| `TestColludersFalseFailureIsRecalledAndGetsAnAlarm`, `recall.txtar`, the transcript `recalling` | They want the convicted colluder's owner suspended, and its partner counted as wrong. |
| `TestAnOwnerThatWasResumedIsSuspendedAgainByItsNextWrongResult`, `exposeInIce` | The workers first get a fault, and are reinstated. What the tests want is the same. |

## The second fix of known-29

`TestKnownBugASilentColludersOlderLieIsNotRecalled` is now an ordinary test. A trusted replay ends its last job, since the recall comes when that job closes.

## The check of these two

An independent tester read them on 010b547. The old lines cannot hold together with the fix of known-20, and the new ones are as strict about what is left. But no test asked what else a suspension had done:
it had made `report` doubt the owner's older results. That was lost ([break-ledger2-2](../bugs/break-ledger2-2-report-believes-spared-owners.md)), and now has a test. `audit.txtar` says that both owners are in doubt, and checks only their counts.
The test of known-29 wants the same recall, one move later. The tests in `conviction_test.go` that f797134 replaced required that a conviction stay in one lab, which is the rule that it removed.

Two tests had counted on the suspension to take their colluders off work. `TestNoRoleOfOneLabReachesAnotherLab` then failed in 16 runs of 40, and now suspends them. Python's `test_an_output_with_an_alarm...` left two liars with nearly all the
weight in the cluster that later tests share. That failed in none of three runs, but it now suspends them as it ends.

On an overloaded machine, the first also failed once in seven runs because its liar had two verdicts, on two attempts. It wanted that owner to see exactly one. It now wants at least one, and none of another owner.
An independent tester read these three changes. The two suspensions only restore the setting. The count of one was wrong, since a liar can be given its job again. The test is about what an owner can see, and is as strict about that.

## The fix of sim-2

| test | change | why |
| --- | --- | --- |
| `TestOwnersAreSuspendedOnceAVerdictShowsThatTheirRootWasNoDrift` | Replaced by `TestAVerdictAfterTheRefutationConvictsTheWorkersAndSuspendsNobody`, which wants the opposite on the same moves. | Its rule is gone. |

An independent tester read it on 18ce5f0. The new test is as exact, but it asks for **less protection**. The old one was not wrong: owners whose accepted root is proved to be a lie were suspended, on ace4183 too, and now are only in doubt.
[The fix](../bugs/sim-2-later-suspension.md) lists that as its cost. (The rule and the old test [are back](changed-tests-evidence3.md).) No test of the package now fails without `hasWrongStep`. The tester also read the changes for known-20 and known-29 above, and agrees with their check.
With the suspension taken out, the changed tests of the ledger that still want one do fail.
