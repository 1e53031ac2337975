# Tests that changed with the third fix of known-29

| test | change | reason |
| --- | --- | --- |
| `TestAnExposureRecallsOnlySoManyOfAWorkersResultsAndNoneOlderThanADayUnlessItIsConvicted`, now `TestAnExposureRecallsAWorkersResultsHoweverOldButOnlySoManyAtOnce` | After a drift it wants exactly 300 and 5 recalls, where it wanted 256 and 2. | It held the short reach in place, which was [the bug](../bugs/known-29-older-lies-not-recalled.md). |
| `TestKnownBugAFeignedDriftHidesAnOlderLie`, now `TestAFeignedDriftHidesNoOlderLie` | It is no longer expected to fail. | The bug is fixed. |
