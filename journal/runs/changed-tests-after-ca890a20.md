# The tests and promises that changed after ca890a20

A reviewer who wrote none of them read the changes up to 164746fb. That covers each line that was removed or changed in tests, `check`, `measure`, `.ci`, the testbed and the planted bugs, and each change in `docs`.
A script set aside the lines that differ only by a rename, such as `ledger.Referee` to `game.Referee`. Tests that were only added were not reviewed.

**No limit or seed of a test that ca890a20 had was changed.** One drill has a new excuse. One scenario was emptied by a change in the product, and is mended. Three promises are a little weaker.

## Not as strict

| change | what is lost |
| --- | --- |
| 1ca9cea8 made parts smaller than the 1 MiB that `one_side_rot`, `_delete`, `_leader` and `_gone` wait for. | Everything: they passed, but their fault came after the verdict. They now wait for the first part, and cannot tell if the verdict came first. Nobody else has read that mend. |
| `TestOurMPIKeepsNoRankWaiting`, itself new, went from three threads in a random order to one thread in order. | That schedule, for four cases. On 5f90fad5 all five passed with the old values too, and the new case then took 84 s. 4a84aa83 gave them slices of the usual length, which is stricter. |
| `drill attack` counts a job's replay as owed if a hostile party was drawn and never started (164746fb). | The rules do require that replay, and an honest party's lapse still counts. But it is excused also if a conviction has already taken that run's place. |
| 010c705a took back a fix for labs' shares, with its new test. | D232 is known to break if a lab declares lengths that are far too high. |
| The auditor takes a `retake` from any lazy cheat in a leg (aa058324). | The reason covers only a leg that ends at the cheat's step. The worker and the step are still checked. |
| The checkers take `retake` or `wrong-step` for a flip, and so does the test of real programs. | They would not notice if retakes stopped. The referee's tests, two scripts and `large_evidence` want exactly `retake`. |

## As strict, since the rule changed

| change | why |
| --- | --- |
| Flips and false exits in an executable must give `retake`, where they gave `wrong-step`. | The step is still exact. `rules.py`, `check.py` and `measure/promises.py` check it for both kinds. |
| Two tests that want no conviction of an honest worker now refuse any ruling. | Stricter. |
| `verifier/share_test.go`, `nodeside/disputes_test.go` and a test of `workerside` are gone. | They tested the kept blob, which is gone. Three files called `supply_test.go` cover lost parts, false parts and silence. |
| An answer's `parts` and a question's `part` are listed as unsigned. | The blob that they make up is signed. The search has a side that lists false ones. |
| `TestAWorkerThatMustRunAJobAgainToAnswerIsWaitedFor` wants a timeout for a question that needs no state. | It holds that wait from both sides. The slow answer is waited for as long as before. |
| `TestABatchThatWaitsBesideAnotherIsToldWhy` has 200 jobs, and not 20. | Twenty now overtake, and so do not wait. It wants the same words. |
| `TestAGenerousRunTimeStopsNoAudit` audits two jobs that have had no replay. | A spare trusted machine may have run the first two. It still wants exactly two replays. |
| The misfits' drill has its fleet in several processes, with eight owners, and tells the nodes how long a run takes. | Its limits are the same. **Its figures cannot be compared with earlier ones.** |
| A call that our MPI lacks is now `MPI_Win_allocate_shared` or `MPI_Comm_join`. | The earlier ones now work. |
| The simulator charges rebuilds by true checkpoints, and a retake by what a real one takes. | It is a model, and no limit moved. Part of any simulated gain comes from it. |
| `earlier.go` may write a job's review, and a rank's private calls may reach a `meter`. | The first is the conversion. We did not check the second beyond its test. |
| Ten planted bugs have new text or a new file. | Each still makes the same mistake. None was removed. |
| `throttle.py` waits 30 s, and not 10, to remove a control group. | It only cleans up. |
| The gate has `search_parts` and the tests of our MPI in the jail. The replicas' tests have seven nodes too, and keep their old seeds. | Stricter. |
| A quarter of the seeds of random entries and of the matrix now have parts. | Those seeds play other games than before. |

## Promises

No row of `check/PROMISES.md` was weakened.

| the documents now say | row | |
| --- | --- | --- |
| A program that copies or checks its own generated code may see a meter's jump. | D221, D31 | **Weaker,** and a known issue. A small program that sums its code did not show it, in two tries. 810e1c4c refused all generated code. |
| `fcos` in generated code is not pinned before the byte `d0`. | D59 | **Weaker,** by one byte that no compiler puts there. At first it was pinned only before an instruction of the x87. `fcos; ret` then gave the host's bits, with no warning, though the checking run refused it. 725c88b2 mended that, and the same program is pinned again. |
| A step function's liar that names a false, large state gets no verdict. Only [the journal](../one-state.md#what-is-worse) says so. | B6 | **Weaker.** It got `bad-proof`. It could always get the same by silence. |
| Evidence may leave out its state, and may then fail to verify. | D12 | For a while that was the default, which was weaker. Since 5f90fad5 the lab must ask for it. |
| A worker that stays online gets only 30 s for a question that needs no state. | B12, D122 | A shorter wait. No honest worker met it in [the check](promises-on-164746fb.md), but no link there was as thin as 16 KiB/s. |
| Both sides send parts, where only the quicker one sent the state. | D220 | As strict. The thin side still sends under half a state. |
| A lab's priority no longer goes ahead of other labs, and a flip's verdict is no longer `wrong-step`. | | Scripts that follow 810e1c4c can notice both. The changelog says so. |
| A job that passes its limit on disk loses up to 8 KiB more of its output. Only [the journal](../buffered-writes.md) says so. | | It fails either way. |
| Two machines that flip a bit in the same step no longer end their job as both-wrong. | D14 | As strict. The job goes on. |
