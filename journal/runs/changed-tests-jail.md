# Existing tests that changed with the fixes for the jail

| test | change | why |
| --- | --- | --- |
| `TestDescriptorsRunOut` | The last `open` must fail the job, and not give EMFILE. | jail-17: it pinned the bug. |
| `members.txtar` | A variable that only the second member reads must stop `exec`, and not bring two warnings. | jail-4: it pinned the bug. |
| `compare.txtar` | `program add` must refuse while `SALINITY` is set, and then passes without it. The warning about random numbers has other words. | jail-4, jail-2 |
| `statement_test.go`, `statements.jsonl` | The full spec has a seed. | jail-2 |
| `TestCorpus` | It also runs each program in a checking translation. | jail-10 |
| `FuzzCheckOutput` | Two packs must differ in their listing or their order, and not in their listing alone. | jail-5: the referee checks both. |
| `TestALinkOrAPipeIsNoOutputThoughItGivesTheRightBytes` | The pipe's writer no longer creates the file. | It failed once, by creating it while the folder was being removed. |
| `corpus/roots.txt`, `goldenDigest` | Recorded again. No comparison has changed. | States differ. |

An independent tester read these changes on 9232a38. `TestDescriptorsRunOut` and `members.txtar` did pin their bugs, and are now
stricter. So are `compare.txtar`, the statement's test and `TestCorpus`. `FuzzCheckOutput` allows two packs with one listing, rightly,
since it requires their orders to differ and the referee compares that too. The change to the pipe's writer only removes a race in the
test. The recorded roots were not derived again. It found no unlisted change that weakens a test of the jail.

Later, `river.c` got a gap after its soil, for `built_on.txtar`. Another independent tester checked that on 813f32c: the old test was wrong,
and the new one is as strict ([flaky-8](../bugs/flaky-8-lie-missed-the-output.md#attempt-to-break-it)).

## With the second fix of jail-10

| test | change | why |
| --- | --- | --- |
| `TestKnownBugAHostileStepFunctionGetsAnHonestWorkerConvicted` | It is the case `LUCKY` of `TestAHostileStepFunctionGetsNoHonestWorkerConvicted`. Its step is 1,900, in a longer run. | The bug is fixed. |
| `TestARestartAloneExcusesNoWrongStep` | The resumed run's trace is spoiled before `repeatOwnRun` must find no excuse. | That now compares with the trace, and rightly excuses one that is as the program makes it. |
| `TestAConvictionInALabsNativeStepFunctionReachesNoOtherLab`, `TestOneLabCannotTakeThePoolFromTheOthers` | Removed. The check of the weights has moved to the test of a suspension. | They pinned the confinement of a conviction, which has gone. |
| `TestAnyOtherConvictionReachesEveryLab`, `TestAWorkerThatOneLabHasConvictedIsTrustedInNone`, `TestEnrollingAgainDoesNotWashAConvictionInOneLab` | They are one test, `TestAConvictionReachesEveryLab`, for every build. | The same. `enrol_test.go` has the other ways to enrol again. |
| `TestAWrongResultOfALabsNativeStepFunctionSuspendsItsOwnersThereOnly` | Its first lines are a helper function. | Other tests share them. |
| `check/bugs/break-labs-2.sh` | Removed, after it passed. | The bug is fixed, and has tests in the ledger. |
| `TestAConvictionInOneLabRecallsResultsOfBatchesThatHaveEnded` | The worker must be `convicted`, and not `lab-fault`. | A conviction counts everywhere. |

## With the fixes of clients-9, known-18, break-jail-3, break-jail-4, break-labs-4 and jail-4

| test | change | why |
| --- | --- | --- |
| `TestKnownBugARenameDoesNotChangeAFilesCtime`, `TestKnownBugFilesHaveNoModes` | Renamed, and no longer expected to fail. | The bugs are fixed. |
| `TestFlockKeepsAnotherThreadWaiting`, `TestLocksOnRangesThatMayConflictFailTheJob` | They create their file with the mode 0644, and not 0. | A file of mode 0 cannot be opened again, in Linux either. |
| `check/bugs/break-jail-3.sh`, `break-jail-4.sh`, `break-labs-4.sh` | Removed, after they passed. | Ordinary tests have their cases. |
| `check/bugs/copied-environment.sh` | Its model is in Python. | The one in C passes, and is a case of `unnamed_settings`. |
| `compare.txtar` | The case `everything` reads the value of `SALINITY`, where it only asked whether that is set. No check has changed. | A job is now told truly that it is set, so the case had no difference left to find. |
| `corpus/roots.txt` | Recorded again. No build and no comparison has changed. | States differ. |

An independent tester read the changes of these two tables to `internal/sandbox` and to `compare.txtar`, on e68189ea, and found none weaker. `LUCKY` is stricter, since only a flaw of the program now excuses a missing answer.
It did not read those to the ledger's tests. For break-jail2-1 to 4 it only added cases, to `as_in_linux`, `unnamed_settings` and one more test.

## The check of the last two tables

Another read these changes on 18ce5f0, and did not run them.

| test | verdict |
| --- | --- |
| the case `LUCKY` | Stricter. It has the same 100 tries, another machine judges, and only a failure of the program is passed over, where any error was. |
| `TestARestartAloneExcusesNoWrongStep` | As strict. It still wants no excuse for a resumed run that is wrong. |
| the two that were removed | They cannot hold with the new rule. But they were not wrong: they kept one lab from taking workers and the pool from the others. That now rests on no honest worker ever being convicted, which break-jail2-1 broke once more. **Weaker**, by design. |
| `TestAConvictionReachesEveryLab` | As strict, for more builds. `TestEnrollingAgainDoesNotWashAConviction` does have the other ways to enrol. |
| the helper, and `convicted` for `lab-fault` | As strict. A new test has the recall after a suspension in one lab. |
| `break-labs-2.sh` | The ledger's tests have its case, and an accomplice that was not exposed. No script has it on real processes any more. |
| the two renamed tests, and the two with a mode | As strict. No assertion has changed. |
| the three other scripts | The cases of the first two are in `as_in_linux`, which is stricter, since it wants the output where a failure used to pass. The third is now a test of the kernel alone, and adds `select`. |
| `jail-4.sh`, `compare.txtar` | As strict. The first still stages what is left, and the second has the same checks. |
| `corpus/roots.txt` | The roots were not derived again. |

`as_in_linux.txtar` is not listed. It only gains cases.
Nor are two later changes. The known bug of the x87's codes is now a case of `TestACheckedStepStopsAtAllThatMayDifferBetweenMachines`, and `jail-4.sh` reads from a copy of the environment, which is what is left of that bug. Both are as strict.
