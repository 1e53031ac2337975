# The tests that changed, and the independent checks of them

The new draw, deadlines and recalls made many fault tests impossible to keep as they were. A changed fault test must be as strict as the old one, so
an independent check read every change to an existing test, transcript, drill or checker since 1fffd0c. It planted bugs where reading was not enough.

## Weaker than they needed to be, and now mended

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

## Weaker because of the design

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

## `drill disputes` on a busy machine

The drill stuck in CI, on a machine with a load of over 100: 88 of 3,000 disputes never began. Its workers hold twenty questions each and answer none. An owner's budget
allows two unanswered questions for each declared slot, and a run of under two seconds counts as that share of a slot. So the drill passed only while a run took less than about 0.2 s.
The budget is right: without it a cheat could take checks without limit. The drill now declares a slot for each dispute that it holds. Its jobs, faults and assertions are the same.
With 100 disputes of 3,000,000 steps the old drill sticks and the new one passes. An independent check accepted the change. It noted that the budget can now hardly bind after the
crash, and that the penalties for lapses are smaller. The drill asserts neither.

The same check accepted three later changes. The chaos drill became stricter in two ways: with no fault in force a backup must begin, and every copy of a dropped output must go. One planted bug, blame on a
timeout, called a function that had been removed, and was rewritten. The exhaustive search gained a scope, with a late honest run beside two liars, which it needs to find another planted bug.

## The panic that is planted in the state decoder

This test failed in CI at 990760a: the job that should have met the panic was accepted, with the right output. The test made every delivery take a sample, and took it that
a sample always decodes a state. The first stretch does not, because it begins from the job's input, so each delivery missed the planted panic by a chance of one in the number of stretches.
The test now makes every delivery sample the second stretch. Its jobs and assertions are the same.

**A thread no longer fails a job.** `TestAFailureSaysWhy` lost its case "it started a thread", because threads now run ([threads](../threads.md)).
`TestThreadsThatCannotFinishSayWhy` has the nine ways in which they can still fail, a `fork` from a thread among them.

## Jobs that run to their exit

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

## An independent check of the changes since 990760a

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

## Real programs

None of these is a test of faults. Each held the jail to a refusal that it no longer makes, or was widened (24aac64, 96d11e2, 329c9ca, 56c935f).

| test | change |
| --- | --- |
| `TestAFileMayNotChangeBehindASharedMapping`, `TestACapturedFileMayNotChangeBehindASharedMapping`, and the case `MAP_SHARED` of `TestACallThatIsNotAnsweredFailsByName` | A file and its mapping are now kept the same. `mapped.c` in the corpus compares that with Linux. `TestACapturedFileAndItsSharedMappingStayTheSame` and `TestAFileThatMayBeWrittenIsMappedOnlyOnce` replace the first two. |
| The case `rename` of the same test | Directories can be renamed, but not the working directory. Its new name is now outside it, since Linux refuses a name inside. |
| `TestApproximateInstructionsAreExactAndChangeNothingElse` | It has its old operands and more, which reach the stub's quick way, and it checks `%rcx` too. |
| The case `system` of `TestAFailureSaysWhy` | The reason must now also quote the command. |
| The model `converge` of `TestRealPrograms` | A flipped bit in an exponent made 5 of 67 runs at least eight times longer, in a separate trial. A liar whose run never ends commits nothing, so the model now stops if its level jumps. |

## The advice on sizes

`status` now goes by confirmed work, and leaves the number to the operator ([undeclared sizes](../undeclared-sizes.md), 3b672fa).

| test | change |
| --- | --- |
| the scenario `undeclared-night` | Its operator declared every size after ten minutes, once `status` had mentioned `--slots`. It now declares only the owner that `status` names, once a minute, and fails if that one is hostile. Its limit of 1.15 is the same. `neglected-night` is new, and has the departures that `never-declared-night` lacks. |
| `TestAnOwnerIsHeldToItsBudgetWhateverItOffers` | It reads the advice after five more minutes, and has 1,000 jobs in place of 600 so that the batch lasts. It looks for "says that it has 100" in place of "--slots 100". Its check of the budget is the same. |
| `TestNoStepEndsWhileTheX87sConditionCodesAreLive` | It is now `TestTheEndOfAStepDoesNotLoseTheX87sConditionCodes`, since a step may end there and keeps them. Its code and its assertion are the same. |

## A member and its old output

In `exec.txtar` a member refused to replace an old output, and the test required the jail to hide that file from it. Hiding it also made a member with a restart file [start cold](../capture.md).
The member now looks for the file and then replaces it, as Fortran does, under the same assertions. `members.txtar` has the restart file, and fails under the old rule.

## The same check, repeated at 3d69304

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

**One change broke our own rule.** The test of resuming was right when it failed, so the system should have been mended, and not its limit. The next section undoes it.

## What was undone, and what changed with it

| weakened | now |
| --- | --- |
| `TestARunWithFilesResumesFromATornOrRottenTraceFile` | It is again as at 990760a, with the same seed, no clock and the limit of 1,500. Only its calls of `Delivery` have the new argument. It spares 1,785 steps, since [old checkpoints are freed](../reused-checkpoints.md). The form that had replaced it stays too, as `TestEachDamagedTraceFileSparesHalfOfTheStepsBeforeTheDamage`. |
| `--misbehave` with no step | One deed in four now runs the job to its exit, and then again with a lie anywhere in that length. The others stay within the trial's length, which costs no second run. |
| `TestAnOwnerIsHeldToItsBudgetWhateverItOffers` | It has its 600 jobs again, and reads the advice after 4.5 minutes in place of 5.5. The first 30 s cannot come back: the advice goes by confirmed work, and a run takes a minute. It is not there after 3.5. |
| The auditor, for a flip with no fingerprints | Not undone. With no fingerprints, the exit is the first false claim that the worker signs. |
| The model `converge` | Not undone. A flipped run that never ends commits nothing, so there would be no verdict to check. |

| changed with its rule | how |
| --- | --- |
| `TestAnExecutableKeepsCheckpointsByTheClock...` | A day's run writes 11 checkpoints where it wrote 7. It holds 8. |
| `TestARunKeepsNoMoreCheckpointsThanItsWorkerHasDiskFor` | It counted the checkpoints that were written, and those are now written over each other. As `TestARunHolds...` it requires the file to have room for exactly as many as are allowed. |
| `TestCancellingABatchEndsItsRecalls...`, `TestARecallThatHasUsedUpItsAttempts...`, `recalling.txt`, `audit.txtar` | They required [a cancel](../cancel-and-recalls.md) to give up a recall, or to warn that it had. They now require the recall to stay open or blocked. |
| `TestARefutedOutputGetsItsAlarmEvenIfItsRecallIsCancelled` | The alarm came at the cancel. The recall now goes on, and the test requires the alarm when it ends. |
| The exhaustive search, and promise 2 in the simulator | They no longer name the state "unchecked", which has gone. The simulator had excused it. |

**`lost.txtar` was wrong.** It once timed out under heavy load. It rots a node's files one by one, the output before the input, while the node is reading them for an admission test.
If the test is held up between the two, the node finds the output lost, and a trusted replay restores it from the input that is still sound. That is what the system should do, and the test then waits in vain for
a blocked recall. A pause of 4 s after each file made it fail by that path, though at an earlier line. The test now drains the trusted worker while the files rot, and passes with the pause. Every assertion is as before, and one is added.
We cannot be sure that this was the cause of that one failure, whose log is gone.

## Only facts about the lab's machine

These held rules that [have changed](../only-facts.md). None is a test of faults. They have not yet been checked independently.

| test | change |
| --- | --- |
| a member that refuses to replace an old output | It is tested again, in `members.txtar`. It must now refuse in the jail as it does at home. |
| `members.txtar` and `capture.txtar`, the run outside | They required that it be left out. Now it is made, and the lab's files must be unchanged, as before. Where the kernel has no Landlock it is still left out. |
| `capture.txtar`, the old log | The job appended to it, and the test required that it stay at home. The job now replaces it. `members.txtar` requires that an append keep the old lines. |
| `compare.txtar` | The jail's year is now the real one, so the model changes the year in its log's name by the machine's uptime. The cause that must not be excused was a file that the jail lacked, and is now a variable, since that file would be captured. It is skipped without Landlock. |
| `TestAProgramLearnsNothingOfItsMachine` | It also requires that the job fail by name for a file that its trial did not open. |
| `stuck.c` | It reads the flags later, and with no jump, which the old rule missed. It sleeps before `pthread_cancel`, where it yielded: whether the other thread was waiting by then depended on how many calls the linker had made. |
| the corpus, the golden trace | Builds are captured, files have times, and the roots were recorded again. `pipes.c` gained a pair of sockets. |
| `unmodified.txtar` | The model now finds its namelist in the folder with no `--file`, so the case in which it lacks that hides it. |
| `exec.txtar`, a trial that is cut short | It failed once the jail had become faster: its model ended within the half second for which a first pass waits for more libraries, so nothing was left to cure. The model now spins four times as long. The assertions are the same. |
| `TestClocksAreReadWithoutAStop`, and the three tests that expect `rdtsc` to give one tick | The [ticks are shorter](../clock.md). The first now also requires that the stub and the kernel move the clock alike, before and after its first 0.2 s. |


## Changed with the smaller command line and the receipts for batches, and not yet checked

| test | change |
| --- | --- |
| many scripts, `grow_test.go`, `recovery_test.go` | They use the new names of commands and flags. `backup.txtar` tries three bad lists of nodes, in place of two bad moves. |
| `recall.txtar` | `--with-alarms` has gone. So the retried output is compared with the wrong one by its digest, and not by its bytes. |
| `retry.txtar`, `drill_load.txtar` | The checks of `profile` and `--record` went with them. That only an operator may have a profile is now checked in `monitor_test.go`. |
| `files.txtar` | One file of a job's output used to be refused, and now passes. The same file of another job is refused. |
| `TestCertificatesMustBeThoseOfTheSigners` | The order of the workers' certificates means nothing now. In place of swapping two, it gives one worker's twice. Each forged receipt is signed again with the log's key. |

## Changed to save time and lines, and not yet checked

| test | change |
| --- | --- |
| 16 scripts (`longScripts`), and the 15 tests that call `long.Test` | A plain `go test` [skips them](../test-time.md). CI runs them as before. Their bodies, limits and seeds are the same. |
| the tests of `ledger`, `schedule` and `sim` | They collect garbage less often. |
| `.ci/run` | It has the same steps, in lanes. The searches now also run beside the plain tests, on idle processor time, and the programs in the jail run beside the tests of other software. |
| `tracestore/pack_test.go` | Its three tests, one of them of a torn pack, went with [the packs](../one-kind-of-pack.md). |
| `imports_test.go` | The protocol may import `golang.org/x/sys/cpu`, as the fingerprint always did. It may no longer import anything of ours outside itself but the schemas. |

## Changed with the timing of the night, and not yet checked

| test | change |
| --- | --- |
| `--misbehave slow`, and so `accept volunteers` and the slow worker of `night` | A sleep that goes on too long now shortens the next, so the worker is [as slow as its factor says](../drifting-hosts.md) and no slower. That can only lower those ratios. No workload or limit changed, and `volunteers` had passed, at 1.248. |

## After the second attack

| test | change |
| --- | --- |
| the planted bug "let a faked drift expose nobody" | Two rules now expose a faked drift, so taking one away was no longer a bug. The bug is now planted in `expose`, which both call. The search still finds it, by the same check. |

## The chaos drill took a refused drop for a done one

`drill chaos` failed once in CI, at 83ecea6: the nodes never deleted the outputs of a night that the drill thought it had dropped. The record shows that the drop had been refused, as
the documents say it must be, because a dispute had outlasted its batch by a second. The drill ignores such a refusal during faults, and wrongly ignored it in its last drop too.
That drop is now tried again, in the middle of the same backup, until it succeeds, and the drill fails if it never does. Its faults, seed, limits and other assertions are the same.
The refusal's message said to wait for the batch, which does not help with a dispute, and now says to try again.

## Changed with the jail's twins, and not yet checked

| test | change |
| --- | --- |
| `TestNothingPassesFromOneUseOfAProcessToTheNext` | A spare process is now [two](../time-stamp-counter.md). It kills each in turn, and also requires that the spare is replaced. |
| `TestSeccompKillsACallThatPtraceLetsThrough`, `TestAProcessHasOnlyItsImage` | The same bodies run once for each twin. |
| `corpus/roots.txt` | Twelve lines were pinned again: nine for the numbers of sites, two for [steps that end at calls](../cost-of-system-calls.md), and one for `mremap`. The comparisons with runs outside the jail are unchanged. |
| `jailtest.Require` | It fails under `TWINSTEP_THOROUGH=1`, and no longer under `CI`, which nothing of ours set. The tests that need `objdump`, a small disk or huge pages now use it. |
