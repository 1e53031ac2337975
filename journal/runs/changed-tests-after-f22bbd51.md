# Tests that changed after f22bbd51

An independent check read each line of a test, script or checker that was removed or altered between f22bbd51 and 5c1efbec.
No assertion was weakened to hide a fault of the product. Two changes had lost some coverage, and each has a new test. Three more are looser at an edge, and stay so.

## Looser, and made strict again

| test | verdict | what was added |
| --- | --- | --- |
| `TestADeadLeaderIsReplacedWithoutAnyTimeout` ([flaky-42](../bugs/b2-flaky-42-both-followers-stand.md)) | The test was wrong: only a timer ends a split vote, and it has none. But its followers now always have equal logs. It passes if `shouldStand` ignores a longer log. | `TestOnlyTheFollowerWithTheLatestLogAndThenTheLowestNumberStands` fails then. It asks the rule, with no cluster, so no test yet holds such an election with no timer. |
| the deleted script of [lasts-2](../bugs/b2-lasts-2-outage-after-a-restore-was-taken-back.md), and `greet` in `fence_test.go` | The bug is fixed: the script, taken from f22bbd51, says "it serves". But the tests that replaced it set `shelvedAll` by hand. All of the package's tests passed with `OpenNotebook` setting it always, or never. | `TestAStartKnowsWhetherItHasReadEveryNote` fails on both. The script was not brought back, since it goes by sleeps. |

## Looser at an edge

| test | verdict | why it stays |
| --- | --- | --- |
| the drills' witness ([flaky-54](../bugs/b2-flaky-54-recall-begins-during-a-drills-download.md)) | The checker was wrong. The client gives that error only after the last output, and `Check` still fails on a missing or wrong download. Alarms and all other errors still end a drill. It no longer notices a needless recall that begins during a download. | It never noticed one that began earlier. A rule on which recalls are just needs more than the record has. |
| `accepted`, of five scripts ([flaky-32](../bugs/b2-flaky-32-colluders-raced-a-deadline.md)) | It was wrong: a missed deadline is no refutation. Its deadlines were no checks, since a miss led only to a longer one. The first batch must give exit 0, and now has no second chance unless it is refuted. For a later batch it ignores the status of `wait`, and counts accepted jobs. | That status is then 3, and rightly. The path is too rare to be tried without a changed build. |
| the test of peeks ([flaky-41](../bugs/b2-flaky-41-election-ends-the-peeking-puppets-stream.md)) | It was wrong: a node may end a stream. The same things are asserted, and a stream that keeps ending still fails it. A wrong reply can go untried in a run whose stream ends. | Nothing tells a worker that its reply was ignored, so the test cannot know to repeat it. |

## As strict

| test | verdict |
| --- | --- |
| the audit of a recalled job ([flaky-30](../bugs/b2-flaky-30-sample-catches-the-colluders.md)) | It was wrong, and asserts what it did. In the one run of 4,000 with a refutation, that and not the first audit may bring the recall. The replay is still held back. |
| two tests of proposals ([flaky-40](../bugs/b2-flaky-40-election-during-a-proposal.md)) | They were wrong: an election may leave a proposal's fate unknown. They are stricter now, since Raft's timer can no longer carry a commit for them. |
| `colluders-exposed-in-another-lab.sh` ([flaky-22](../bugs/b2-flaky-22-audit-before-the-lie-is-accepted.md)) | It was wrong, and now insists on its set-up. The second night has the same 20 s and the same check, with the referee back. |
| seven scripts with `soil.c` (flaky-20), and two with a mock store (flaky-23) | Only the model's layout and the mock changed. |
| `cache-logs-secret-paths.sh` (flaky-21) | It looks for the slices' folders, which only a use of the cache makes. Its check of the log is the same. |
| the alarm in an incomplete folder (flaky-31), `readme` (flaky-50), `startCache` (flaky-52), the dashboard's tests (flaky-53, 55) and Python's test of alarms (flaky-55) | Only set-up changed. |
| `lost_output` (flaky-51) | It is stricter: an empty listing no longer deletes nothing in silence. |
| three rows of `TestARecordGivesWayToWhatTheJobListsBeforeIt` (lists-1) | They were newer than f22bbd51, and had pinned a rule that gave wrong answers. They ask for the opposite, as exactly. |
| `outage_test.go`, `harness_test.go` and `audit.txtar` | Two helpers moved, a hook was added, and a comment changed. |

## New ways to wait

We found no new way to fail by chance. Two waits have lost a limit of their own, and matter only in a run that would have failed before too:

- If a sample refutes the colluders of `colluders-exposed-in-another-lab.sh`, it now waits for the runner's eight minutes, and not for 20 s.
- `accepted` relies on the batch's deadline. If deadlines broke, only the limit of `go test` would end it.

The tests that [a sample can still stop](../bugs/b2-flaky-43-a-sample-refutes-the-colluders.md) are listed there.

## What was run

The tests of flaky-30 and 41 passed 8 times each, and those of flaky-40 and 42 passed 50 times each, on a busy machine. The other verdicts come from reading. We forced no refutation and no recall.
