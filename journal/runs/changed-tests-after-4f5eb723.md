# Are the tests that changed after 4f5eb723 as strict?

An independent check, which wrote none of the changes, read every line that was removed or changed in tests, drills, the simulator, `measure`, `check`, `deploy/test` and `.ci`, up to 6d028dcc.
It judged by reading, and ran only the tests that it restored. It did not recompute the corpus's pinned roots. No seed changed, and no limit in `measure` or of a target night.

## Weaker, and restored

| test | what it had lost |
| --- | --- |
| `TestANightPaysForTheJailAndForEachLink` | It now makes both runs at once, which the uploads need. But the jail's case would then pass if only one run was charged, and the start-up's second was no more than the tolerance. It also plays two runs in turn again, and wants 10 s. |
| Python's three tests of recalls and of an alarm during a download | Go tests cover the rules. Nothing covered `Result.recalled`, the warning of a partial download, or the warning at the end of `outputs`. One test now does, with a real recall. |
| Python's test of a running job | It no longer required an estimate of the time left. |

The product passed all three.

## Weaker, and left

| test | what it has lost |
| --- | --- |
| `deliveredEarly` in the drill of disputes | It is inferred from the count of questions, so any one extra question to the first attempt before the crash passes for an early delivery. After the crash the count is exact. To mend it, a job's story would have to show early deliveries. |
| `deploy/test/slurm.sh` | The cancelled worker was killed after 1 s, and now leaves within its grace, which the script checks. Slurm no longer kills a worker in mid-run. The drills still do. |
| the race detector | The long tests of `ledger`, `schedule`, `referee` and `sim` run only without it. Their own code starts no goroutine, though tests play separate ledgers side by side. The coordinator's tests, which share one ledger, still run under it. |
| Python's two tests of failover | They no longer choose the leader as the first node to ask. The Go client's tests do choose the bad node, but against fakes. |

## Do the ratios gain from a kinder model?

| figure | finding |
| --- | --- |
| the lab's night, simulated | **No.** Its jobs are step functions and share no checkpoints, so their charges are the same. Idle workers report every 15 s and not every 4, which tells the leader less. |
| the large night, simulated | **In part, by an unknown amount.** Its figures before and after are of different models. See below. |
| the small batch on an idle fleet | **From 2.65 to 2.13 run times, yes,** as [its entry](../hints.md) says. From 2.13 to 1.38 is the product's. Its new test allows a sampled job 1.5, where the target is 1.4. |
| the miniatures on real processes | The limits and jobs are the same. The large night's jobs now declare their lengths to within a fifth, unless `--bin` is given. The loop of `coast.c` moved into a function with `restrict` pointers. Bare and jailed runs both have that, but its effect on the jail's share was not measured. |
| `night` and the BOINC loads | **No.** They and the formula of the ratio are unchanged. |

The large night is kinder in what a sampled delivery costs. Its worker went back half a run, and now goes back a sixteenth on average, to one of eight evenly spaced checkpoints.
Those are counted for 128 MiB of memory. With 4 GB, a real worker keeps eight only after 80 minutes, and only with 128 GB of disk for each slot. Other answers are now never charged more than `ReplayTime`, so they cannot show that allowance to be too short.

It is harsher in other ways: the leader's clock runs while a state is rebuilt, one job in 50 has four ranks and 20 GB, and shared checkpoints queue on the uplink.
Its order is no kinder, since the old one was sorted by steps with the same error of a fifth.

## As strict

- **The search's `endsWith`** leaves out a quarantine only where the commit before it has already accepted the job. That takes an early delivery, which no old scope has. `TestAResultIsRecalledWithItsFinisher` covers a finisher that is stopped after acceptance.
- **`--grace 0` in the test of SIGTERM** gives the wait that the test was written for, and its assertions are the same. The planner's tests cover a grace of 25 s, and a real worker is tested with 2 s. We did not reproduce the hang, so its cause is still inferred.
- **The auditor's and the simulator's new exemptions** all need a job in legs, which `CheckLegs` then judges.
- **`mpirun -np 4`** is no longer refused, so the tests of that refusal went. `exec_ranks` tests what replaced it.
- **`GetFleet`** is open to every lab, as `ListWorkers` is. It names no batch or job.
- **`trace_mib`** is listed as unsigned, since just after 6d028dcc. Only the account of its own worker's disk reads it.
- The rest follows renamed functions, moved files and new arguments.

These Python tests went with the code that they tested:

| Python's test of | what covers it now |
| --- | --- |
| a resumed download | `TestADownloadGoesOnWithWhatAKilledOneLeft`, `TestATornPartIsMended` |
| syncing | `TestOutputsAreSyncedBeforeACommandEnds`, through the command line |
| an output that changed on the way | `TestDamagedBytesAreNeverSaved` |
| a try that was held up | `TestALateTryOfACallDoesNotUndoTheNextCall`, `TestEveryTryOfAWriteHasTheSameIDAndTheNextWriteAnother` |
| an address that the cluster has left | `TestAnAddressThatTheClusterHasLeftIsNoLongerDialled` |
| impostors | `TestClientsRefuseImpostors`, `TestAnotherClustersNodeNeverSeesTheSecret` |
| a bucket with wrong or too few bytes | `TestASourceOfWrongBytesIsGivenUp`, `TestAFetchGoesOnFromWhatItsFileHas` |
| an edited input | `TestOnlyTheChangedPiecesOfAnUploadTravel` |
| tokens in files | `TestASubmissionSendsNoToken`, `TestASecretIsFoundAnywhereInALargeFile` |
| files past the limit | `TestFilesPastTheLimitAreRefusedUnread` |
| control characters | `TestAFollowedLogMarksEveryLineOfAWorkerAndRepeatsNone` |
| packs and cuts that equal Go's | There is now only Go's. |

## Later changes, up to b9dae8ee

- **Two rules of the kit** now allow for a false earlier leg. That needs a cheat's confession, and a job that is given up also needs an alarm. D131 judges the leg itself. Without legs they are as before.
- **`false_hints` and `early_delivery`** wait 600 s for disputes, after failing with 45 s. That is looser, but the first limit was wrong: their liars are offline, and have 15 minutes to come back.
- **`steered_legs`** is **narrower** than its draft. It checks the bound of 11 states, and no longer that `drop` frees them, which takes a day.
- **`states_are_*`** no longer judges the first download after every copy is lost. The final outputs are still compared.
- The corrections to `forge_receipts`, `between_legs` and `critical` follow documented behaviour. We saw none of these drafts.
- The tests of ranks and of Python's `map` gained assertions. The ranks' race now has a tag for each round.
