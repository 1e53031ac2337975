# Tests that were changed with the last fixes of the jail

| test | change | reason |
| --- | --- | --- |
| `TestEachJobOfALargeBatchBeginsInAnotherSecond` | It sets the clocks of a whole kernel, and reads their shift. Its checks are the same. | `lateness` is gone. |
| `TestClocksAreReadWithoutAStop` | `Answer` is given the process. | It has a new argument. |
| `statements.jsonl` | The commitment's format is 7. | clients3-22 |
| `testdata/corpus/roots.txt` | The roots of the programs that read a clock were recorded again. | The code that reads a clock is longer. The comparisons with native runs are unchanged, and pass. |
| `check/bugs/home-shares-new-directory-with-folder.sh`, `break-jail4-2.sh`, `clients3-2.sh` | Each moved to `fixed/` unchanged. A script of the same name now shows what is left. | Their cases are fixed. |
| `TestAReadOnlyPrivateMappingShowsWhatASharedOneHasStored` | It has a page that was never writable, beside one that was. **Its old case now fails**, and is kept as `TestKnownBugAPrivatePageThatWasOnceWritableMissesWhatASharedOneHasStored`. | The fix that it tested is undone for such pages, since it caused break-jail6-1. POSIX leaves the old case open, and promises the other. |
| `TestKnownBugAPrivatePageThatWasMadeReadOnlyFollowsASharedOne`, `TestKnownBugAStackThatMayHoldCodeCannotBeProtected` | Each is an ordinary test with another name. | They pass. |
| `peakMemory`, in `large_linux_test.go` | It looks for its process again if that has no memory. | [flaky-jail-1](../bugs/flaky-jail-1-memory-of-a-process-that-had-ended.md) |
| the script `home_apart` | Member 7, which looks in its home for a directory that it was given, must now fail by name. It had to be told that it is missing. | That answer was [break-jail8-1](../bugs/break-jail8-1-restart-in-the-home.md). |

An independent tester read these changes, but for the recorded roots and statements. Each is as strict as before, with two exceptions that follow from a fix.
The old case of `TestAReadOnlyPrivateMappingShowsWhatASharedOneHasStored` was right for Linux and now fails, as the table says. Member 7 of `home_apart` had the native answer, and is now refused.
`fixed/break-jail-2.sh` has also gained a control. It saw nothing in the new tests that depends on the machine's speed or the time of day.
