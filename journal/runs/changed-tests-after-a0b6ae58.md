# The tests that changed after a0b6ae58

A reviewer who wrote none of them read each commit that removed or changed lines of tests, of the testbed, of `.ci` or of `measure`. Tests that were only added were not reviewed.
The verdicts come from reading. No changed test was run against its old bug.

**No assertion was removed, and no seed or stated limit was changed. But in the gate, the commands' tests and the scripts of bugs now notice fewer stalls, and run fewer of the defaults.**
After this review, 5b2bf83c gave all other tests their old limits again. The step `strict_waits` of `.ci/extra` holds those two to theirs. The reviewer did not run it.

## Not as strict

| change | what is lost |
| --- | --- |
| In the commands' tests and the scripts of bugs, a wait for a hang is 15 minutes, where it was 10 s to 8 minutes (b766a9cb). | A stall that one of the product's own timers ends now passes. Those are of 5 minutes (`longestStall`, `restAfterOutage`), 10 (admission, transfers, the first scrub) and 15 (the inventory). |
| In three scripts of fixed bugs, that wait is the assertion. They had 20, 20 and 90 s. | For some minutes they had 900 s, which spans the inventory. In the gate they now have 280 s, which is under each of those timers. |
| The commands' tests run workers at nice 0, and give a trial 15 minutes (c19cca6c). | In the gate, only one has the default priority, and none has a trial that the default 30 s cuts short. |
| About 30 tests and scripts drain the node's own slots while they wait for certain workers (cb5426a1, ce06f969). | Heirs, hints and convictions no longer meet a free trusted slot there. `check/` still has them with the defaults, but is no part of the gate. |
| The test of a worker that had notice, the tests of real programs and two tests of hints (b589cbba) have timeouts of 15 minutes or more. | That the default timeouts allow such a restart, such long answers, and hints. The first was a fault test whose timing was changed since it failed on a busy machine. `terminated_late_ocean` and `hints_true` held with the defaults. |
| The race detector's run of the ledger, the scheduler and the simulator moved to `.ci/extra` (20d7f2ec). | Little. Outside their tests, these packages start no goroutine. |
| `logs_are_right_or_marked_unverified` takes a recalled result's true log with the mark that the manual now describes. | The checker changed this, and a second reader checked it. A false "It is recalled" passes if another job of that batch was recalled. |

## As strict, or stricter

| change | why |
| --- | --- |
| All planted bugs are in one build, each behind a switch (a21e9a89). | The list is the same, and each must still be found. A run with no bug must now pass too. Six bugs try one part of the search first, and then all of it as before. |
| The matrix of cheats is a step of its own. | The two steps together run the same tests. |
| The test of a revoked worker waits for that worker's exit. | Stricter: it must be refused, and not only fail to connect. |
| The endless job of the tests of `cancel` and `pause` makes system calls. | It still never ends. |
| `Enrolled` does not wait for a worker that the test has killed. | It could never have come. |
| The simulator charges no memory for a part that is on the disk (64cf7ca6). | A real worker sends that from a file. The test's seed and limits are the same. |
| The simulator charges for a node's search before its first conviction. | Stricter. |
| `caution > 0` is `wentBack > 0`, and the test of a second run also rebuilds counted steps. | The first is a new name. The second is stricter. |
| `TestAJobHasTheLabsUser` wants `OMP_STACKSIZE` with OpenMP too, and private calls may reach a `placeUse`. | The first had wanted the bug. The second is two numbers of the process's own. |
| Three known bugs lost their mark: a closed stack, a restart that took a restore back, and the retry of a gathering job. | Each is fixed, and each test has more cases. |
| A retake waits for the search if its state is small. | The old case stays, with a large state. |
| `readme` in `check/users.py` runs the README's own model. | It compares 206 outputs with bare runs, where it had 200 and a formula. |
| The tests of the early fetch of a program are gone (c5e36788, 536d4049). | So is that fetch. They were added after a0b6ae58. |
| `measure/hosts` reads a night's record after the night, and large measurements give workers a fixed `--disk`. | The same record is judged. The clock stops where it did. |

## Three late edits, read by a second reviewer

| change | verdict |
| --- | --- |
| `expected.toml` lists `early_download` under the known issue of a step function's silent liar (cbe62590). | **The rules and the exit status are as strict. The summary is a little less so.** The entry is true: in that record the liar was wiped 5 s after its root and 7 s before the honest one, and the right output was accepted. But it matches by words, so a liar that kept its disk and got only a range would now be sorted as known there too. |
| Two tests of hints have a progress timeout of an hour (b589cbba). | **The assertions are as strict. The setting is not.** They still want the native output, joined pieces, nothing given back, and one verdict at step 200. But they would no longer notice default deadlines that make a healthy first run late, and so cost its checker the hints. `strict_waits` does not bring that back, since the timeout is a constant. `hints_true` held with the defaults on 78ee70ff, but is no part of the gate. |
| `labs_test.go` gained `Expect` among the closed calls, and lost it again (a8b6194a, 536d4049). | **As strict.** The file is byte for byte what it was, and that call is gone from the API. The test still walks every procedure, and fails on one that it does not list. |

## The last changes before a0b6ae58, which nobody else had read

| change | verdict |
| --- | --- |
| `EndPass` drops the variables that a pass read while it did not know who copies them (1237a173). | Sound. They stay withheld, so the next pass meets them again. If none follows, the job fails by that variable's name. No value travels for it, and no read goes unseen. |
| An answer's size leaves out its pack (42f667b8). | Sound. The pack is bounded on the next line: a blob has no inline bytes, and an inline one must match its size. Unknown fields are dropped at decoding, so none can pad it. |
| `exec_ranks` and `plate.c` call `MPI_Win_allocate_shared`. | As strict. The call that they had now works, and the job must still fail by name. |
| `slowBook` has its job's size in the test of torn trace files. | As strict. The mock had claimed 176 MiB, whatever its job allowed. Its seed, its 40 cases and its bounds are the same. |
| `one_side_*` harm the first part, and cannot tell if the verdict came first. | Stricter than the emptied ones. They harm one part or a few, and no longer a whole state. A dispute with no verdict at all passes that guard, but then breaks the rule of B6. |
| `drill attack` excuses a replay if a hostile party's draw lapsed (164746fb). | **A little less strict.** The rules do owe that replay. But it is also excused where a conviction has taken the run's place, so a product that replayed those needlessly would pass. An honest party's lapse still counts. |
