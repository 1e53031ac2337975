# Tests that were changed after 6db983a2

## The night of scripts failed by chance

`TestANightOfScriptsSurvivesALiarAFlipAndAKilledLeader` failed once under the race detector: a job ended as both-wrong at step 1.
Its liar and its flipper had different owners, so they could be drawn as a pair. Each drew its step from the job's content, which has a temporary path in it.
A run has 32 steps, so one such pair in 32 went wrong in one step. With both set to step 1, the job ends in the same words, and the two verdicts are theirs.

The failed run kept no verdicts, so this is an inference. Step 1 is no likelier than any other, which made us suspect that the referee or an honest worker gets that step of a script wrong.
So we put the flip in step 1 and the lie in the last, with and without the detector. All 17 verdicts named a cheat at its own step, and eight of them were for step 1.
The test now prints the verdicts if it fails in that way.

## Changes

| test | chance of a failure before | change | why it is as strict |
| --- | --- | --- | --- |
| the night of scripts | About one in 32 for each time that the cheats met. | The test draws two different steps. It waits for both misdeeds, and not only the lie, before it kills the leader. | The checks are the same. The cheats may still be paired, and either may go wrong in any step. Each now has one step for all of its jobs. The dashboard's test still has a both-wrong job. |
| `legs.txtar` | One delivery in 16 is sampled, and a leg of 500 steps has few stretches. We estimate up to 1% a run. The script would then have waited for a job that cannot be accepted. | The colluders get up to three batches, and the trusted pool is drained meanwhile, as in `audit.txtar`. | Their success is only the set-up. The audit, the alarm's leg and the withheld output are checked as before. The script passed after a batch in which we had them refuted. |
| waits of `testbed/local`, and `until` in scripts | Under the detector the night of scripts took about 100 s, and one wait may take 120. | They wait three times as long under the detector. | CI runs the same tests without the detector, and there the limits are unchanged. |
| `TestWhatEachReleaseStoredOpensWhole` | None. Under the detector, one release had not ended after 90 s, and they took turns. | The releases are opened side by side. | Each has its own folder, bucket and ports, and the script is the same. |
| the ports of the Python and browser tests | They could take the ports of a node that was down, or lose theirs. | They claim a block as the Go tests do. | No check has changed. |
| `deploy/test/stores.sh` | SeaweedFS took four ports among those that other tests draw. | They are now in the script's own range. | No check has changed. |
| `deploy/test/slurm.sh` | The rented worker left after 3 s with no work, and had to be drained before that. | It stays for 10 s. | It must still be drained, leave and be removed. The idle time that `trusted.sh` chooses by itself is no longer the one in use. |

## Chances that are left

These are estimates from reading, and none was seen here.

| test | chance |
| --- | --- |
| the demo | Its two cheats go wrong in one step once in 20,000 times that they meet. |
| colluders that get one try, in the coordinator's, Python's and the browser's tests, and in the scripts of fixed bugs | A sample catches about one job in 12,000. |
| `TestRealPrograms` | A random flipped bit may make a run endless, and there is then no verdict. That would fit [its one unexplained failure](unexplained.md). We do not know the odds. |
| `waiting.txtar` | A command must say why it waits between 2 and 5 s after it has submitted. |
| downloads | CI tries Debian's, Go's and npm's packages only as often as their own clients do. |

## An independent review

The reviewer wrote none of these changes. It read each change to the Go tests, their scripts and the kit up to fe8e7298, but not those to `deploy/test` or to the Python and browser tests.

| change | as strict? | why |
| --- | --- | --- |
| The runs of days report every 15 s, and not every 4 (bbadb899). | The limit is, but **the workload is not the real one.** | The limit is still 1.08. With `-shrink 60 -haste 10` and seeds 1 to 3, the ratios were 1.037, 1.037 and 1.041 at 4 s, and 1.038, 1.037 and 1.041 at 15 s. So the change flatters nothing at that size. The full size was not compared. |
| The simulator signs an honest prefix only when it is logged (de3fdb63). | **Nearly.** | It signs for whichever attempt the entry names. So it would hide a node that logs a prefix under the wrong attempt, which the real ledger would ignore. Nights with faults, and workers with a scripted behaviour, still sign at once. In a copy that made both signatures, all 1,287 pairs were equal, over those six runs and the short tests. |
| `backlog_test.go` (24081cac) | Stricter. | It used to demand that reinstating a convict frees the batch, which was the fault. It now demands that the batch stays blocked, and that the recall opens once it can be run. |
| `clusterLacks` (7206213e) | Yes, for every file that lasts through the search. | Its command fails on a planted text, also beside a missing file, and if the folder is missing. It passes a missing file alone. As before, it cannot see a text that is compressed. |
| the night of scripts | Yes. | The checks are the same, and both cheats must now have acted. One run tries two steps, where it tried one for each job. The draw has no seed, but the test prints it. |
| `legs.txtar` | Yes for the audit and the alarm. | The set-up is looser: a first batch that hangs is now tried again. |
| longer waits under the race detector, and releases side by side | Yes. | No check has changed, nor any limit without the detector. |
| the kit's `ahead.c` and `there_and_back` (1aafe87e) | Yes. | The first now passes on the node's exit status, which it hid. The second gives a release the flag that it demands. |

**The panic of a node that meets a restored one** was mended by f4b2eb2d and 2b59680d, and neither added a test. By reading, both calls that reach the ledger are now under the lock that `Close` takes first.
The third, `Serving`, reads no ledger. [The runs](promises-on-fe8e7298.md#the-panic-on-meeting-a-restored-node) show no panic.

These came after fe8e7298, and were only read.

| change | as strict? | why |
| --- | --- | --- |
| `checkAlarm` lets off a job with copied outputs (c74b1108). | **No, but the old check was wrong.** | Such a job rightly inherits an alarm. But the check does not ask whether the source has one, so it would miss a false alarm on such a job, as it does on one with files. The kit's rule of D22 does ask. |
| `waiting.txtar` (c384537d) | Yes, with its new unit test. | The line must still come once, and the status is still 3. That it comes within 3 s is now checked with a fake clock, and no longer on real processes. |
| More tests count as long. | In CI, yes. | CI runs them all. Those of the ledger, the scheduler and the simulator leave the race detector, and that code starts no goroutine. A plain `go test` checks less than it did. |
| `/bin/sh` by its path, `TestScripts/` in CI's patterns, and a follower's rules in its test | Yes. | No check has changed. |
