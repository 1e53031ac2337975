# Tests that were changed with the fixes to the lab's commands

| test | change | why it is as strict |
| --- | --- | --- |
| `cmd/twinstep/testdata/exec.txtar` | The README's line now has its range in quotes. The unquoted line must exit 2, where it had to print `taken as the range`. | The guess was the bug (client-12). All checks of the outputs are the same. |
| `TestARecalledOutputIsNeverShownAsFinal` | It looks for a warning of `results --json`, and no longer for `"recalled":true` in the line. | A line may change only by an alarm, which `measure/promises.py` checks. The recall must still show (client-21). |
| `TestRealPrograms` | `program add` gets `--may-differ` for the names in each program's `differing` file. | An unexplained difference in any file used to be a warning. It now fails the test in all other files, and the comparison with a native run is the same (jail-3). |
| `TestARepeatedExecRunsNothingAndLeavesTheUsersFilesInPlace`, `TestExecGoesOnWorkingAfterADropAndUnderAnyNumberOfUses` | The second command saves in `../other`, not `other`. | A new folder beside the model now makes the jobs run again (clients-13). The checks are the same. |

## The verdict of an independent tester

- `exec.txtar` and `TestRealPrograms` are as strict as before, or stricter, and the old lines pinned the bugs.
- The two tests that now save in `../other` no longer require that a new folder beside the model runs nothing. That was the bug clients-13, so the change is right.
- `TestARecalledOutputIsNeverShownAsFinal` is weaker than its first form, which was new in this round: a script that reads only the lines sees no recall. That form contradicted an older promise, so the change is right.
- The helper `rigged` was changed too. It tries ten times where it tried three, and also starts over if a lie has missed the soil. That only prepares a test, and is sound.
  But it also started over after *any* failure of the command, which could hide one that comes now and then. The tester has made it require exit 3 in that case.

The tester made one more change. `TestKnownBugOnlyALaterMemberLooksInTheOutputFolder` has lost its mark, is now `TestExecNoticesThatOnlyALaterMemberLooksInTheOutputFolder`, and has a second case.

Another independent tester read both of those changes, and both are stricter than before. `rigged` now fails on any exit but 0 and 3, unless the colluders
were caught. The unmarked test keeps its check, and adds a case. As before, it takes any failure of the repeat for a pass. On the real programs, a repeat like its first case exited 0 with the new file.

Later, the tests that use a `desk` were made to run six at a time, since in turn they took over six minutes. Their steps and limits are the same.
The step of CI that runs them has 30 minutes, as the race step has.

An independent tester read that change, and did not run it. No check, seed or wait of a test has changed, so they are as strict. Each desk has its own folders and ports, no such test changes the
environment, and none holds a place while a subtest waits for one. The limit of that step of CI was raised from Go's 10 minutes; it bounds the whole package, and no fault test. One risk is left: these tests now
share the machine with the package's other parallel tests, while each wait still has 2 minutes.

## The last fixes

An independent tester read the changes to the tests of `exec`, batch files and the clients from 50c21cca to ecb9f614. No check was removed or loosened.
`TestKnownBugAnIgnoredRestartFileIsHandedOnByAWholeBatch` lost its mark, keeps its checks, and has two more cases.
