# The tests that changed, and the independent checks of them

When a test of faults fails, we mend the system. If the test itself is wrong, its replacement must be as strict, and somebody who did not make the change must check that.
There have been three such checks. The latest comes first. Add a new change at the top, under "Not yet checked".

## The third check: 16fb52f to 3e35aad

An independent check read every altered or removed line of an existing test, script, transcript, drill, checker and CI step in these 91 commits, whether or not its author had listed it.
It planted bugs where reading was not enough. No seed was changed, and no limit of a test of faults was loosened. It did not run the whole of CI.

### Weaker than they needed to be, and now mended

Each passes with no change to the system (a7ed920, ffcf15c).

| test | what had been lost | now |
| --- | --- | --- |
| the tests of cancels in `recall_test.go` | None checked any more that a cancel leaves other batches alone. A planted cancel of every batch's audits passed the ledger's tests. | `TestACancelGivesUpOnlyTheAuditsOfItsOwnBatchAndNoDoubt` finds it. |
| the planted bug "let a faked drift expose nobody" | A second rule now exposes a faked drift, so the bug was moved to `expose`, which both call. The search finds it there. But the second rule acts only at acceptance, so the old bug was still one, and it passed the ledger's tests. | `TestADriftThatADeliveryCouldMissExposesItsWorkerAtTheVerdict` finds it. |
| `TestCertificatesMustBeThoseOfTheSigners` | The order of certificates means nothing now, so it gives one twice where it swapped two. It signs each forgery again, and did not show that an unforged one then passes. A verifier that ignored a certificate's key, or its names, passed too. | It has that control, and a case for each of the three. |
| `TestClocksAreReadWithoutAStop` | Since the [ticks are shorter](../clock.md), it compared the stub with the kernel and not with a constant. Both could have stood still. | The clock must advance. |
| `compare.txtar` | It was skipped on a kernel with no Landlock. | It runs there with `--unconfined`. |
| `drill_load.txtar` | The only test of a drill's record went with `--record`. | `TestADrillThatFailsLeavesItsRecordAndNothingElse`. |
| `TestTheRateCountsOnlyWhatWasSeenToHappen` | It went with the rate, and the time left now has tests of its own. But it was also the test of the count of disputes in the line of progress. | That is checked again. |

### Weaker, and still so

| test | what is lost, and why |
| --- | --- |
| 16 scripts (`longScripts`), and 15 tests that call `long.Test` | A plain `go test` [skips them](../test-time.md), and some are tests of faults. CI runs them with and without the race detector. Their bodies are the same. |
| `TestAnOwnerIsHeldToItsBudgetWhateverItOffers` | It has its 600 jobs again, but reads the advice after 4.5 minutes, where it once took 30 s. The advice goes by confirmed work, a run takes a minute, and it is not there after 3.5. The budget is still checked at 30 s. |
| the auditor's flip with no fingerprints, and the model `converge` | Neither was undone. With no fingerprints, the exit is the first false claim that the worker signs. A flipped run that never ends commits nothing, so there would be no verdict to check. |
| `--misbehave slow` | A sleep that goes on too long now shortens the next, so the worker is [as slow as its factor says](../drifting-hosts.md). That is right, but it makes `accept volunteers` and `night` a little easier. `volunteers` had passed before, at 1.248. |
| `deploy/measure/night.py` | Its `ratio` now allows for the hosts' speed, which can excuse a slow night. The old figure is `raw_ratio`, and the two should be quoted together. |
| `recall.txtar` | `--with-alarms` has gone, so the retried output is compared with the wrong one by its digest, and not by its bytes. |
| `retry.txtar` | Its checks went with the command `profile`. `monitor_test.go` checks that only an operator may have a profile of the heap. Nothing fetches one of the processor. |
| the members that try to change the lab's files, in `members.txtar` and `capture.txtar` | The run outside is now [made and confined](../only-facts.md), where it was left out. The files must be unchanged, as before. With no Landlock, only one of these cases runs, and requires that the run is left out. |
| `check/doctor.py` | Three flaws are no longer tried on records with colluders, whom those rules excuse. They are tried on the other records. |

### Tests that were wrong

**`lost.txtar`** once timed out under heavy load. It rots a node's files one by one, the output before the input, while the node reads them for an admission test. If the test is held up between the two,
a trusted replay restores the output from the input that is still sound. That is what the system should do, and the test then waits in vain for a blocked recall. It now drains the trusted worker while the files rot.
The check added a pause of 4 s after each file. The old script then failed, though at an earlier line, because `results` succeeded. The new one passed. It has every old assertion, and one more.
We cannot be sure that this caused the one failure, whose log is gone.

**`drill chaos`** failed once in CI, at 83ecea6: the nodes never deleted the outputs of a night. The record shows that the night was never dropped, and that a verdict on it came a second after it ended.
The API refuses a drop until a batch's last job has closed. The drill ignores such a refusal during faults, and wrongly ignored it in its last drop too. That drop is now tried again, in the middle of the same backup,
and the drill fails if it has not succeeded in two minutes (7e9a5d7). The check accepted this. Its faults, seed, limits and other assertions are the same. The refusal's message now says to try again.

**The end of `exec.txtar`** runs only under `TWINSTEP_THOROUGH=1`, and CI never ran it. The check did, and it failed, at 16fb52f too. Its model is meant to outlast a trial, but a first pass gets 0.6 s, and a fast processor
finished in that time. The model now spins four times as long, under the same assertions, and CI runs it (360eb55). Somebody else read that change.

### As strict as before, or stricter

| test | change, and why nothing is lost |
| --- | --- |
| `TestARunWithFilesResumesFromATornOrRottenTraceFile` | It is again as at 990760a: the same seed, 40 cuts, 300 steps, no clock, and the limit of 1,500. Only the new arguments of `Delivery` and of the model differ. It spares 1,785 steps, since [old checkpoints are freed](../reused-checkpoints.md). The form that had replaced it stays too, as `TestEachDamagedTraceFileSparesHalfOfTheStepsBeforeTheDamage`. |
| `--misbehave` with no step | One deed in four now runs the job to its exit, and then again with a lie anywhere in that length. The others stay within the trial's length, which costs no second run. |
| the counts of checkpoints | A day's run writes 11 where it wrote 7, and holds 8. They are now written over each other, so `TestARunHoldsNoMoreCheckpoints...` measures the file, which must have room for exactly as many as are allowed. |
| `recall_test.go`, `recalling.txt`, `audit.txtar` | They required [a cancel](../cancel-and-recalls.md) to give up a recall, or to warn that it had. The recall must now stay open or blocked, and a refuted output gets its alarm when the recall ends. A cancel that was planted to end a doubt is found. |
| the exhaustive search, and promise 2 in the simulator | They no longer name the state "unchecked", which has gone. The simulator had excused it. |
| `.ci/run` | It has every old step with its old flags, in lanes, and some new ones. Four kinds of failure were planted in a lane, in the background and in the foreground, and each failed the run. |
| `jailtest.Require` | It fails under `TWINSTEP_THOROUGH=1`, and no longer under `CI`, which nothing of ours set. CI still fails on a machine with no jail or compiler. The tests that need `objdump`, a small disk or huge pages now use it. |
| `check/check.py` | A job may end unresolved if its reason is a cancel, and somebody had cancelled that job or its batch before. A doctored record tests that no other job is excused. |
| the corpus's roots, and the golden trace | They were recorded again, since builds are captured and files have times. Twelve lines changed again: nine for the numbers of sites, two for [steps that end at calls](../cost-of-system-calls.md), and one for `mremap`. A root is compared only if the build is the pinned one, and at 3e35aad all 36 were. The comparisons with runs outside are unchanged, and `pipes.c` gained a pair of sockets. |
| old outputs, in `members.txtar` and `capture.txtar` | A member that refuses to replace one is tested again, and must refuse as it does at home. The job in `capture.txtar` now replaces its old log, and `members.txtar` requires that an append keep the old lines. |
| `compare.txtar`, `unmodified.txtar` | The jail's year is now the real one, so the model changes the year in its log's name by the machine's uptime. A file that the jail lacked would now be captured. So the cause that must not be excused is a variable, and the model that lacks its namelist has it hidden. |
| `TestAProgramLearnsNothingOfItsMachine` | The job must also fail by name for a file that its trial did not open. |
| `stuck.c`, and the three tests that expect one tick from `rdtsc` | It reads the flags later and with no jump, which the old rule missed. It sleeps before `pthread_cancel`, because with a yield the outcome depended on how many calls the linker had made. The tests name the new tick. |
| the tests of [the twins](../time-stamp-counter.md) | A spare process is now two. Each is killed in turn, and must be replaced. The tests of seccomp and of the image run for each. |
| `tracestore/pack_test.go` | Its three tests, one of them of a torn pack, went with [the packs](../one-kind-of-pack.md). Small, saved and damaged traces in files of their own still have tests. |
| `files.txtar` | One file of a job's output used to be refused, and now passes. The same file of another job is refused. |
| `backup.txtar`, `grow_test.go`, `recovery_test.go`, the drills' flags, many scripts | They use the new names of commands and flags, with the same defaults. `backup.txtar` tries three bad lists of nodes, in place of two bad moves. |
| `imports_test.go` | The protocol may import `golang.org/x/sys/cpu`, as the fingerprint always did. It may no longer import anything of ours outside itself but the schemas. |
| the tests of `ledger`, `schedule` and `sim` | They only collect garbage less often. |

## The second check: 990760a to 3d69304

The changes come first as their authors listed them, and each pass of the check follows those that it read.

### The panic that is planted in the state decoder

This test failed in CI at 990760a: the job that should have met the panic was accepted, with the right output. The test made every delivery take a sample, and took it that
a sample always decodes a state. The first stretch does not, because it begins from the job's input, so each delivery missed the planted panic by a chance of one in the number of stretches.
The test now makes every delivery sample the second stretch. Its jobs and assertions are the same.

**A thread no longer fails a job.** `TestAFailureSaysWhy` lost its case "it started a thread", because threads now run ([threads](../threads.md)).
`TestThreadsThatCannotFinishSayWhy` has the nine ways in which they can still fail, a `fork` from a thread among them.

### Jobs that run to their exit

These tests held rules that [running to the exit](../run-to-the-exit.md) has changed (e92c62c, d912f73, 530f1dd and 7c0184f).

| test | change |
| --- | --- |
| `TestTooFewStepsFailUnlessTheyAreOnlyTheFirst`, and the case "exit" of `TestAFailureSaysWhy` | An early exit is no longer a failure, and the jail no longer knows the bound. `TestItTakesStepsUntilItExits` and `TestThePaddingIsWhatTakingEveryStepWouldGive` replace them. In `unmodified.txtar` the short job is now accepted, and a new one reaches its bound. |
| `TestARunWithFilesResumesFromATornOrRottenTraceFile` | Checkpoints now always go by the clock, so its runs take a minute of a test's clock. Its seed, its 40 cuts and its checks of root and output are the same. It required that resuming spare an eighth of all steps together, which failed (1,250 for 1,500): there are fewer checkpoints, and most of the file's bytes, where the cuts fall, come early. It now requires of **each** torn file that half of the steps before the tear are spared, less one stretch, and of the rotten ones that some are. |
| `TestAnExecutableKeepsCheckpointsByTheClock...`, `TestAnExecutableSetsNoDiskAside...` | A day's run keeps 7 checkpoints where it kept 4, and a long job has room for 8 where it had 7. |
| `TestSamplesOfAnExecutableCostTheRefereeAboutAThousandthOfItsSteps` | A stretch can now reach past the exit. Those states take no step, and are not counted. The limit is the same. |
| The referee's harness and the ledger's auditor | They hold rounds to the real length, where they used `steps`. The auditor checks evidence as `verify` does, on its own chunks. |
| `TestThePromisesHoldBetweenAnyTwoCheatsOfAnExecutable`, which is new | Its thorough form failed at 7c0184f when `lazy` met `endless` at the same step. Those two have the same false states, so their dispute names a later wrong step than they confess. It then stopped pairing these two kinds, which the check below undid. |
| The auditor, for an executable's `flip` in the test layout that has no fingerprints | It accepts a verdict at the exit, as well as at the flip. Seeds 557 and 721 of the new `RunToTheirExit` failed without that. The worker replays true states and then shows its stored end, which is its first signed claim that is wrong. With real fingerprints this takes a collision, one in four billion. Every other case must still name the exact step. |
| A batch file's line with no `steps` | It is refused by the coordinator, if the program is a step function (`exit.txtar`), and no longer by the parser. |

### An independent check of the changes since 990760a

It read every altered or removed line of an existing test, script, checker, simulator limit and CI step, whether or not it was listed above.

| weaker, and still so | what is lost, and why |
| --- | --- |
| `TestARunWithFilesResumesFromATornOrRottenTraceFile` | Its limit of 1,500 spared steps failed, and was replaced. The test was right: a restart does [lose more](../run-to-the-exit.md#what-is-worse-or-left) now, and the same cuts spare 1,250. The new rule for each file is stricter in kind, but asks nothing of the 25 of 40 files that are damaged in their first 16 steps. |
| `TestAnOwnerIsHeldToItsBudgetWhateverItOffers` (not listed) | It reads the advice after 5.5 minutes and not 30 s, with 1,000 jobs and not 600, because the advice now waits for confirmed work. The budget is checked as before. |
| The auditor, for a flip with no fingerprints | It allows a verdict at the exit. That is the first false claim that the worker signs, and only a layout for tests comes to it. |

| weaker than they needed to be | now |
| --- | --- |
| The rotten half of the test of resuming had only to spare one step in all. | Each of those files must spare half of the steps before its rotten byte, as a torn one must. |
| After it failed, the test of any two cheats no longer paired `lazy` with `endless`, and its thorough form went from 40 line-ups to 15. | They are paired again, and the auditor requires the exact step at which they part. It passes with 40. CI plays 15, for time. |
| `TestNoAnswerReplaysForLongerThanTheLeaderAllows` was not edited, but the leader now allows a whole run or more. So it passed if answers ignored the checkpoints. | An answer from checkpoints may take at most three quarters of its run. |
| The test of budgets no longer checked that a declared fleet is told nothing at first. | It does. |

| as strict as before | why |
| --- | --- |
| the panic that is planted in the state decoder | Every delivery now meets the panic, where most did. The assertions are the same, and the referee's tests still sample each stretch. |
| `undeclared-night` (not listed) | Its limit is still 1.15. Its operator no longer declares every size, but only does what `status` says, which must never name a hostile owner. CI now plays it and the new `neglected-night`, at a tenth of the size. |
| `TestAFileMayNotChangeBehindASharedMapping`, and two cases of `TestACallThatIsNotAnsweredFailsByName` (not listed) | Those calls are now answered, and `mapped.c` in the corpus compares them with Linux. What is still refused has tests. |
| `FuzzCalls`, `FuzzLoad` (not listed) | The first has more seeds, and also stops where a job would fail for a spin. The second allows for the threads' page. |
| "it started a thread", too few steps, no `steps`, the counts of checkpoints, the cost of samples | Each held a rule that has changed, and the new rule has a test. |
| the auditor's rounds and receipts, the corpus, the approximate instructions, `.ci/run` | They only gained checks. The pinned roots and digests were recorded again for formats that are not released. |

### Real programs

None of these is a test of faults. Each held the jail to a refusal that it no longer makes, or was widened (24aac64, 96d11e2, 329c9ca, 56c935f).

| test | change |
| --- | --- |
| `TestAFileMayNotChangeBehindASharedMapping`, `TestACapturedFileMayNotChangeBehindASharedMapping`, and the case `MAP_SHARED` of `TestACallThatIsNotAnsweredFailsByName` | A file and its mapping are now kept the same. `mapped.c` in the corpus compares that with Linux. `TestACapturedFileAndItsSharedMappingStayTheSame` and `TestAFileThatMayBeWrittenIsMappedOnlyOnce` replace the first two. |
| The case `rename` of the same test | Directories can be renamed, but not the working directory. Its new name is now outside it, since Linux refuses a name inside. |
| `TestApproximateInstructionsAreExactAndChangeNothingElse` | It has its old operands and more, which reach the stub's quick way, and it checks `%rcx` too. |
| The case `system` of `TestAFailureSaysWhy` | The reason must now also quote the command. |
| The model `converge` of `TestRealPrograms` | A flipped bit in an exponent made 5 of 67 runs at least eight times longer, in a separate trial. A liar whose run never ends commits nothing, so the model now stops if its level jumps. |

### The advice on sizes

`status` now goes by confirmed work, and leaves the number to the operator ([undeclared sizes](../undeclared-sizes.md), 3b672fa).

| test | change |
| --- | --- |
| the scenario `undeclared-night` | Its operator declared every size after ten minutes, once `status` had mentioned `--slots`. It now declares only the owner that `status` names, once a minute, and fails if that one is hostile. Its limit of 1.15 is the same. `neglected-night` is new, and has the departures that `never-declared-night` lacks. |
| `TestAnOwnerIsHeldToItsBudgetWhateverItOffers` | It reads the advice after five more minutes, and has 1,000 jobs in place of 600 so that the batch lasts. It looks for "says that it has 100" in place of "--slots 100". Its check of the budget is the same. |
| `TestNoStepEndsWhileTheX87sConditionCodesAreLive` | It is now `TestTheEndOfAStepDoesNotLoseTheX87sConditionCodes`, since a step may end there and keeps them. Its code and its assertion are the same. |

### A member and its old output

In `exec.txtar` a member refused to replace an old output, and the test required the jail to hide that file from it. Hiding it also made a member with a restart file [start cold](../capture.md).
The member now looks for the file and then replaces it, as Fortran does, under the same assertions. `members.txtar` has the restart file, and fails under the old rule.

### The same check, repeated at 3d69304

It read the changes in the three sections above, and all others up to that commit.

| change | verdict |
| --- | --- |
| the member in `exec.txtar` | Weaker, because the rule changed. Its workload is easier: no test now runs a member that refuses to replace an old output. The case that was gained, a restart file, guards against a wrong result, and so matters more. |
| `--misbehave` with no step, on an executable | Weaker. It now picks a step within the trial's length, where it picked among all the job's steps. So a drill on a job far longer than its trial disputes only early steps, unless it names one. |
| the model `converge` | Its workload changed, so that a flipped run ends. No assertion did. |
| the x87's condition codes, shared mappings of captured files, the scenarios in CI | As strict as before, or stricter. |

Two failures of `RunToTheirExit` during this check, seeds 54 and 2308, were mended in the scheduler ([unknown lengths](../unknown-lengths.md)). So was seed 2760, which failed under a first
form of the second mend. The test was not changed, and 3,000 seeds pass at 1379cb3.

The four tests that this check restored (ea22b30) were read by somebody else, who found each stricter than before.

**One change broke our own rule.** The test of resuming was right when it failed, so the system should have been mended, and not its limit. The [third check](#the-third-check-16fb52f-to-3e35aad) found it undone.

## The first check: from 1fffd0c

The new draw, deadlines and recalls made many fault tests impossible to keep as they were. So an independent check read every change to an existing test, transcript, drill or checker since 1fffd0c.
It planted bugs where reading was not enough.

### Weaker than they needed to be, and now mended

| test | what had been lost | now |
| --- | --- | --- |
| `drill attack`, and the modelled attacks | The draw's bound replaced "no wrong output without an alarm". But liars are often convicted after 2 to 10 lies, which is too few to exceed any bound. A ledger that recalled no earlier result passed. | A wrong output must also be recalled once a worker that vouched for it is convicted. That needs no luck. |
| the modelled attacks | Careful colluders were held only to the bound. Starving was not checked when the ratio was under 1. | They may get nothing accepted, as in the drill. Starving is always checked. |
| promise 2 in the simulator | A late honest run could be cancelled unheard. 1,500 nights of faults did not notice that bug, even with a check for it. | Such a run must go on until the alarm, and a scenario brings the case about. |
| nights of faults | The new operator could rescue any number of stuck nights. | It may help in one night of twenty. It helped in 134 of 10,000. |
| the auditor | It checked a recall only when that ended. | It checks again when the job closes. |
| a claim of speed must not oust an honest run | It could no longer fail. Runs are now timed for each batch, and the claim was made in another one. | The claims are in the same batch, and have most of the weight. |
| no claim of progress holds a job for ever | It asked only that the run be late. | The run must also be taken back. |
| the exhaustive search | Spares had been searched with three attempts and blind pairing. Late runs were not. | That scope is in `three`: 261,191 positions, and no finding. |
| CI | It no longer played five of the old sabotages, or two of the old attacks on real processes. | It does. |
| single cases | a trusted replay that fails on an accepted job; a true result confirmed after two hostile runs; an audit of dropped inputs; a receipt signed in a trusted replay; where the jail's memory ends | Each is tested again. |

### Weaker because of the design

- **Promise 2 holds for runs that are on time.** Colluders can have a wrong result accepted while the honest run is late, and its batch can be called whole. The alarm
  comes when that run ends. Two tests of the scheduler now allow this, and both fail if late runs are cancelled.
- **Separate parties win some draws.** With a draw planted to favour the best-ranked party, and no recall of earlier results, `drill attack` failed on both counts: the
  colluders won 222 of 380 lies against a bound of 0.095, and 192 were not recalled. It will not notice odds that are only a little too good. The modelled nights are for that.
- **Sizes are declared in most tests**, since a draw waits for half of the weight. Without that, the volunteers of unlike speeds have a worst ratio of 1.23, against a limit of 1.2.
  No test plays the sabotages with sizes undeclared any more. The scenario `undeclared-night` kept its old limit of 1.15, and failed it. It was then changed, so that its operator declares the sizes after ten minutes.
  A second check found that weaker, since nothing then tested that a night ends if the operator does nothing. We tried that with no limit on the ratio, at a tenth of the size (479f657†),
  and it failed. After 48 hours 50 of 4,000 jobs were still open, and the trusted side had taken 1.53%. No output was wrong. The hostile 2% of the slots held a third of the weight.
  The same night ends, at a ratio of 1.69, if no machine leaves. That easier night is the scenario `never-declared-night`. The night with departures is an open defect, and its test should be added with its fix.
- **Twelve equal machines lose one wave of runs.** All 20 seeds have a ratio of 1.16 to 1.18, where the median was under 1.05.
- **The operator withdraws parties** in nights of faults, and between the waves of `drill disputes`. That drill cannot wait for third runs before its crash, because none is drawn while a dispute is open.
- **Recalls reach less far** ([doubt](../doubt.md)), and a party in doubt may end one. A trusted replay that gives no root blocks a recall, and raises no alarm.
- **An audit opens all of its jobs at once**, so the test of how few it opens went. So did those of probation, credits, earned windows and strict images, with their mechanisms.
- **An executable's delivery loads a state only if it is sampled**, so the test of states that do not load asks for a sample.

The browser test of a bad proof that came of no dispute (b257561) is as strict as before, now that it also requires such a verdict to have one round.

### `drill disputes` on a busy machine

The drill stuck in CI, on a machine with a load of over 100: 88 of 3,000 disputes never began. Its workers hold twenty questions each and answer none. An owner's budget
allows two unanswered questions for each declared slot, and a run of under two seconds counts as that share of a slot. So the drill passed only while a run took less than about 0.2 s.
The budget is right: without it a cheat could take checks without limit. The drill now declares a slot for each dispute that it holds. Its jobs, faults and assertions are the same.
With 100 disputes of 3,000,000 steps the old drill sticks and the new one passes. An independent check accepted the change. It noted that the budget can now hardly bind after the
crash, and that the penalties for lapses are smaller. The drill asserts neither.

The same check accepted three later changes. The chaos drill became stricter in two ways: with no fault in force a backup must begin, and every copy of a dropped output must go. One planted bug, blame on a
timeout, called a function that had been removed, and was rewritten. The exhaustive search gained a scope, with a late honest run beside two liars, which it needs to find another planted bug.
