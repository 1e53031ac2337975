# Tests that the nodes' notes changed

A node's [notes](../bugs/known-44-notes-off-the-disk.md) now stop it before a caller's mark can, and keep revocations before an operator's list is needed. The tests of marks and of those lists
would no longer reach their case. So each removes the notes where it swaps a disk, and asserts all that it did before. `notes_test.go` has the same faults with the notes in place.

| test | change |
| --- | --- |
| In `marks_test.go`: `TestALoneNodeOnAnOldDisk...`, `TestAWorkerStopsALoneNode...`, `TestOnlyTrueProof...`, `TestThreeNodesThatAllHave...`, `TestNoMarkStops...`, `TestARestoreKeepsWhat...` and `TestARestoreHeedsEveryList...` | They remove the notes. |
| The two tests that use `grown`, in `grow_test.go`; `LostHistory`, in Python | They remove the notes. |
| `TestAFullDiskStopsTheNodeWhichSaysWhyAndLosesNothingConfirmed` | It starts afresh on an empty disk, and so removes the notes. |
| `empty_disk_and_bucket`, in check/operations.py | It requires the node to serve from an empty disk, which it now refuses. So the notes are moved aside for that one start. Its rules and times are the same. |
| The tests of known-44 and known-11 that are expected to fail | They remove the notes, and are renamed for what is left. |
| `check/bugs/blobs-7.sh`, `blobs-9.sh` | Both passed, and ordinary tests have taken their place. |

An independent tester read each of these changes. Each only removes notes or moves them aside, and no assertion, limit or time has changed. Without that, the node would wait
at the gate, and the test would never reach its case. So they are as strict as before. The two scripts that were removed passed on 8c6bdd84, and so did that of replica-10.
The changes to `kept_test.go` and `recovery_test.go` only add helpers. The tests in `notes_test.go`, `marks_test.go` and `grow_test.go` passed 3 runs of 3 on a busy machine.

A second tester read these changes on e68189ea, and ran the seven tests of `marks_test.go`, which pass. They are as strict as before. Each only removes the notes, and no assertion, limit or
workload has changed. Without that, the notes would stop the node first, and a broken mark or list would go unseen. `notes_test.go` does have old and empty disks, on one node and on three, a growth and a restore.
`empty_disk_and_bucket` still has a node serve from an empty disk beside the bucket, which is its case. The test that replaces `blobs-9.sh` requires the first new machine to refuse, which is stricter.
`blobs-7.sh` went in another commit, and its replacement was not read.

## When the notes [ceased to be ordered](../joining-notes.md)

`offdisk` no longer picks one file, so its tests of that choice could not stay.
An independent tester read these changes on 707707ae. The removed tests required one file to win, which was the bug. The new ones require every text, and leave no sleep. The five scripts pass. They are as strict as before.

| test | change |
| --- | --- |
| `TestANoteIsKeptInTheFirstFolder...`, and the two of `memory_linux_test.go` | They use the new signatures, and assert the same. |
| `TestAnOldFileThatIsCopiedBack...`, `TestANoteFromAClockThatWasAhead...`, `TestStampsComeBack...` | Removed. `TestNoFileHidesAnother...` has the same file time and stamp, and requires both texts. `book_test.go` and `cmd/twinstep/folders_test.go` check what the node makes of them. |
| `TestAFolderThatLacksAListGetsItWhenItIsRead` | Removed, since `revoked.Open` now makes the copy. `TestTheListsOfRevokedTokens...` checks that on a real node, also for a folder with no list. |
| `check/bugs/break-last3-2.sh`, `4-2`, `4-3`, `5-1`, `5-2` | All passed, and the tests in `folders_test.go` have taken their place. |

## When the bucket got a note, and `--lost` got `--no-machine`

An independent tester read these changes on 707707ae, and ran the Go tests. They are as strict as before. The counts leave out only notes, and `rotten_bucket` spoils the same blobs, since a note sorts after them.
The test of the gate has the old case and four more lists. The test of a rehearsal still compares the exact keys, so a second copy of a blob hides no deletion. The Python and shell changes were only read.

| test | change |
| --- | --- |
| `agedBucket.keys` in `bucket_test.go`, `TestASubmissionMakesItsTemporaryProgram...`, `deploy/test/s3.sh`, `rotten_bucket` and `empty_disk_and_bucket` | They count the bucket's objects, and now leave the notes out. So they count what they did before. |
| `empty_disk_and_bucket` | It needs a node that serves from an empty disk, so it also moves the bucket's note aside for that one start. |
| `TestTheAdviceForANodeWithNoMachine...` | It checked a piece of advice, and one order of starts. `TestNoOrderOfStartsGivesUpTheNewestDisk...` has its reports and lists, and requires the newest disk in the order that lost it. |
| `TestARehearsedRestoreDeletesNothing...`, `TestADropFreesTheBucketEvenAfterARestart` | The objects are made a day old after each batch, and not as they are stored ([flaky-11](../bugs/flaky-11-drop-during-a-start.md#the-second-cause)). Every sweep that is checked still sees only old ones. The first counts two real blobs, and not two objects, and still requires every object to stay. |
| `TestNoOrderOfEntriesStopsANode` | It also adds volunteers' revoked tokens, in a branch that did nothing. It draws the same random numbers. |

## A correction

Two more independent readers found that **some changes in the last two sections were not as strict**, though the verdicts above say so. Nor were two that were made beside them.
Each lost case still passed on 50c21cca, but CI did not guard it. All are back.

| what was lost | now |
| --- | --- |
| `gate_test.go` did not require that `--lost 2,3,4,5` waits for a silent node 1. | The assertion is back. |
| The replacement of `break-last3-2.sh` and `break-last4-3.sh` had no tmpfs, and no `COPY=1` case. | Both scripts are in `check/bugs/fixed`, byte for byte, and `break-last3-2-copy.sh` plays that case. |
| The `THIRD=1` case of `break-last5-1.sh` had no match. | The script is back, and `break-last5-1-third.sh` plays that case. |
| The replacement of `break-jail2-5.sh` was not end to end. | The script is back. |
| `break-jail-2.sh` lost its control when it turned to what is left of its bug. | It has one again, and its first form is `fixed/break-jail-2-realpath.sh`. |

The scripts of break-last4-2, break-client3-3, break-client3-4 and times-2 are back too. The readers judged the other changes of that time as strict, but for
the two [limits that a fix's cost moved](changed-tests-proto.md#verdict).

An independent tester checked this correction, on 4fc37e24. Each of the nine scripts is byte for byte one that the history had. The two that play a variant passed on ee0e61e6, and the others were not run.
The gate's test only gains an assertion, and `break-jail-2.sh` a control. The test of the metrics waits for `/readyz`, and then requires all that it did.
