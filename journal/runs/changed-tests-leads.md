# Tests that changed with the third fix of known-29

| test | change | reason |
| --- | --- | --- |
| `TestAnExposureRecallsOnlySoManyOfAWorkersResultsAndNoneOlderThanADayUnlessItIsConvicted`, now `TestAnExposureRecallsAWorkersResultsHoweverOldButOnlySoManyAtOnce` | After a drift it wants exactly 300 and 5 recalls, where it wanted 256 and 2. | It held the short reach in place, which was [the bug](../bugs/known-29-older-lies-not-recalled.md). |
| `TestKnownBugAFeignedDriftHidesAnOlderLie`, now `TestAFeignedDriftHidesNoOlderLie` | It is no longer expected to fail. | The bug is fixed. |

## The check

An independent tester read both on e194e56. The second is stricter. The first is as exact about the new rule, and its old numbers did require the bug. But it was the only test of the short reach, which still holds until a verdict comes:
with 8 or 2,560 in place of 256, the ledger's tests passed. `TestAnExposureWithNoVerdictYetRecallsOnlyAWorkersLatestResults` now holds that number.
