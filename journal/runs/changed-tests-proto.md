# Tests that the fixes to false alarms, shared drift and stranded traces changed

| test | change | why |
| --- | --- | --- |
| In `internal/protocol/ledger`: `TestADriftersOwnerIsNotSuspendedForItsPartnersFault`, `TestADrifterWithAFaultIsNotSuspendedOnceEitherHasBeenSeenToDrift`, `TestAnOwnerThatIsSparedClearsNoRecall`, `TestADroppedResultIsStillRecalledAndItsAlarmReachesWhatWasBuiltOnIt`, `TestAnAlarmNamesOnlyThoseWhoVouchedForTheWrongRoot`, `TestARefutedOutputGetsItsAlarmEvenIfItsBatchIsCancelled`, `TestAWorkerThatIsNoLongerTrustedNeitherConfirmsItsOwnResultNorOverrulesAnother`, `TestABlockedRecallOpensWhicheverWayAThirdPartyComes`, `TestTheOldReplayOfAPoolThatWasBarredCountsForNothingInARecall`, `TestWhatAnExposedWorkerConfirmedIsRecalledAgain` | `replayForAlarm` makes one trusted replay before the alarm is wanted. It first requires that the party's own run has refuted the root, and has given another output. | known-34: they required an alarm on one party's word. |
| the transcript `recalling` | Two stories have one more move, the replay. | The same. |
| `TestADeliveryCostsTheRefereeASmallShareOfTheRun` | A run of under 600 steps with sums may take its second stretch beyond the 3%. Longer runs keep the limit, and so does a program with no sums, which is a new case. | known-19: that is the cost of the fix. |
| the helper `convictAndReinstate` in `internal/protocol/ledger` | The fault is a lie, and was a flip. One test that uses it is renamed to match. | known-20: six tests need a fault that suspends. For the two that want no suspension, a lie is the harder case. |
| `TestABatchIsToldThatTracesFillTheDisks` | Two batches are stranded, where one was. | leads-2: one no longer fills the disks, so the test would have checked nothing. |
| `drill attack`, `owedReplays` | The one replay of a job with an alarm is counted apart, as those for unheard workers are. The limit of 1% stays for all others, and the odds still limit the alarms. | known-34. The drill passed without this change, at up to 0.72% with two alarms. But each adds 0.09%, so colluders with ordinary luck would have failed it now and then. |

## Verdict

An independent tester compared each with 00d50ebd, on 707707ae.

- **As strict:** `replayForAlarm` and the transcript, which still require every alarm, and now also that it waits for the replay. So are `convictAndReinstate`, whose flip has tests of its own, and the two stranded batches.
- **Less strict, by the recorded cost of a fix:** the referee's share of a short run with sums. The old limit was not wrong, but the fix cannot keep it. It still holds for every other case.
- **Less strict, by one replay for each alarm:** `drill attack`. The old test was not failing. But known-34 requires those replays, so it counted them wrongly as waste. They are printed, and only the limit on alarms bounds them.
- Not listed: the known tests of known-34, known-20 and leads-2 became ordinary ones, and require at least what they did.
