# A test that changed with the fix of break-labs-3

| test | change | why |
| --- | --- | --- |
| `TestAGivenFileIsNotTakenForTheLabsOwn` | A directory's file that is a minute older than the lab's must have the time of a fresh copy, and not its own. It is still one exact time. | It pinned the bug. |

## The verdict of an independent tester

It is as strict: it still requires one exact time, and the other three cases are the same. But the old line was not simply wrong. It pinned what `cp -a` does, which is the right answer
in [times-1](../bugs/times-1-given-cache-seems-fresh.md), and the new one pins `cp -r`. The change follows from that choice, and the test of times-1 keeps the other side.
The two new tests were read, and not run. Neither seems to depend on the machine's speed.

# Tests that changed with the fix of times-1

| test | change | why |
| --- | --- | --- |
| `TestAGivenFileIsNotTakenForTheLabsOwn` | A file that is a minute older than the lab's has its own time again. One that could be mistaken for the lab's is a second newer. Each is still one exact time. | There are no fresh copies. |
| `TestWhatAJobWritesIsNewerThanItsFreshCopies` | It has another name, and its inputs need not be later than the trial. Their order, and that of the new file, are checked as before. | The same. |
| the scripts `replaced_file` and `replaced_in_order` | Each must first be refused by name. After a `touch`, it must have the answer that it had. | The case cannot be told from that of times-1, which needs the opposite answer. |
| `check/bugs/times-1.sh`, `break-final-1.sh` | Their cases are in the script `times_in_doubt`, which requires a refusal by name where they required one of the two answers. | The same. |
| `check/bugs/break-final-2.sh`, `break-final-3.sh` | Their cases are in `times_beyond_doubt`, with the same answers. | They are fixed. |
| `TestKnownBugAFolderInABatchFileHidesTheLabsOwn` | `TestAFolderInABatchFileDoesNotHideTheLabsOwn` has its case first, and requires a failure by name. | clients-14 is fixed. |
| `TestKnownBugAnAlarmOnAnotherMembersOutputMissesJobsOfALargeNight` | Under a new name it checks every member, and accepts the whole batch in place of its 1,000 jobs. | client-9 is fixed that way. |
| `check/bugs/break-client-2.sh`, `break-client-3.sh`, `replica-10.sh` | Each passes, and has given way to a test in `cmd/twinstep`. | They are fixed. |
| the first two tests above | Their program's executable is no longer the file `a` that they replace. | That now fails a job (clients2-3). |
| `TestKnownBugOutputsInsideAGivenFolderPreventACure` | Under a new name it also checks the cured member's result. | break-client-6 is fixed. |

## The verdict of an independent tester

On 8c6bdd8, from the differences. Each is as strict, with one remark. `replaced_file`, `replaced_in_order` and the cases of times-1 and break-final-1 now require a refusal where they required an answer. They
still forbid the wrong answer, but the first two were not wrong: they record a use that is now turned away until the lab touches its files, which times-1 lists as a cost. The two tests of the kernel still require exact times and
the same order. The three former known bugs check more than they did. The deleted scripts were not compared line by line with the tests that replace them. None seems to depend on the machine's speed.

# Tests that changed with the fix of times-2

| test | change | why |
| --- | --- | --- |
| the script `times_beyond_doubt` | Its model makes `stat` and `fstat` by number, as a stand-in for a library. Every command and answer is as it was. | A model whose own code imports `stat` is now refused in several of its cases. That is the cost of times-2. |
| `check/bugs/times-2.sh` | The same change to its model. The old case is in `times_own_code`. | It shows what is left. |
| `TestAJobWithANumberDoesNotPassForTheFolderOfTheOthers` | It runs its checks for a second path too. | break-client2-5. |

## The verdict of an independent tester

On 68ac7950. All three were run, and none seems to depend on the machine's speed.

- `times_beyond_doubt` has the same commands and answers, but **it is not as strict, and the old test was not wrong.** With the old model, three of the four cases that were tried again are refused
  (`apart`, `kept` and `tried`). So the change hides no wrong answer, but it gives up the promise that such a model runs. times-2 records that as its cost, and the README now does too.
- `check/bugs/times-2.sh` is as strict for what is left. It exits 1, and 0 with its control. Its old case must be refused in `times_own_code`.
- The test of receipts keeps its old case whole, and is stricter.
