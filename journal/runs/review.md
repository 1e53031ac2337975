# An independent review

An independent review read `trace`, `referee`, `ledger`, `replica` and the coordinator's wiring as an enemy would, against
the five promises. It then checked each fault test that had been changed after it was written. It was one reading, of under
an hour, on a busy machine.

## Bugs

| | what was wrong | shown by | now |
| --- | --- | --- | --- |
| 1 | **Two colluders could oust the honest half of a pair at will, and have a wrong result accepted.** One commits at once, which sets the usual run time of a new batch. The honest run then looks slow, and the other is sent to race it. | `TestTwoColludersCannotPassAnHonestRunOffAsAStraggler` | Closed for small batches, and for all with a trusted share. See below. |
| 2 | **An accepted output could be lost.** A finding waited in a node's outbox without limit, and a blob that no record names is swept after two hours. After an outage that long, the entry raced the sweep. The race itself was not reproduced. | `TestNewsIsNeverLoggedAfterItsBlobsMayHaveBeenSwept` | News is given up after an hour, and the workers tell it again. |
| 3 | While one cheat drew out its dispute with an honest worker, two more could lose to each other at one step, and end the job as `both-wrong` over the true root. | `ledger/testdata/colluding.txt` | That outcome needs that no attempt from before either of them stands or still runs. The first fix looked only before both, which one of the pair and a latecomer could get round. |
| 4 | An audit could be accepted on two machines that had both lost their trust. | reading; `TestAnAuditNeverRestsOnMachinesThatHaveLostTheirTrust` | It always takes a trusted replay. |
| 5 | A node with an empty or old disk served profiles to a revoked operator's token. | `TestANodeThatWaitsForOthersIsLiveButNotReady` | Profiles need a leader. Status and metrics still do not. |
| 6 | A node said that it was voting just before its Raft started, so an election could be called and refused, at the cost of a timeout. | `TestFollowersLearnOfACommitWithoutAnyTimeout` hung once, and does at once with a delay put in that gap | It says so only once Raft runs. |

Two ledger tables could be given one letter, which a test now forbids. The audit script failed whenever a sampled stretch
found its colluders, once in 12,000 runs; they now try another batch.

Nothing unsafe was found in the two-tier tree, the rulings, evidence files, the determinism of `Apply`, the vote gate, `Sync`,
snapshots or the empty append. Among the things tried on paper: failing the check of a true root with a forged opening,
marks of another size, a flip during a reply, a forgotten vote on five nodes, and a late snapshot over an acknowledged tail.

## Backups and the second promise

To accept without the straggler is to decide without it, and only a trusted replay can stand in for an honest worker. Only
the last option was built.

| option | |
| --- | --- |
| Wait for every straggler | No backups at all, and a cheat that creeps holds up the batch. |
| Replay every job whose backup wins | Closes it. But the end of each night would queue for a pool of a few slots. |
| A third owner for such a job | Three colluders do the same, and a fleet of three owners waits for the straggler. |
| **Replay it while the batch has under 32 results, or if it has any trusted share** | Chosen. The end of a night costs no more, and a lab that fears colluders is covered. |

The price is one more run time for a raced job in a small batch. That left the end of a large batch open, and
[backups have since gone altogether](../stragglers.md).

## Fault tests that had been changed

| test | the change | finding |
| --- | --- | --- |
| forged fingerprints | A flip may go unnamed, or be named late. | The criterion allows that, and with real fingerprints every flip is still named exactly. But the test also let a flip pass as drift, or be named at any later step, and let any lie go unnamed against a flip. **Tightened** to a wrong step within the flip's own stretch. It passes, in full too. |
| the vote of a bad disk | The partition heals in another order. | Stricter. Without the check on incoming votes it fails 3 times in 3. |
| the long uncommitted tail | Rewritten. | **Still blind**: with Raft not restarted after a snapshot it passed, as the node kept up by snapshots alone. It now counts them, and fails with 20 for 20 writes. |
| a dead leader | A wait for the followers before the crash. | It hid a death straight after a commit. **Removed**; 860 runs of 860 pass. |
| `drill disputes` | The third owner joins before the crash. | Sound: it still demands one dispute, one verdict and every logged round. It no longer has a new leader grant the third run, which the simulator does. The first form was never committed. |
| the auditor | An audit needs only the referee. | Right, but it did not demand the referee, which hid bug 4. **Tightened.** |
| benching | New bounds with the new window. | 11 runs follows from the window, and the bound at rate 0.2 got stricter. The bound at 0.7 had doubled without need, and the case of 0.005 had gone. **Both restored.** |
| the standing tests' beat | Pinned to 100 ms. | Sound: it keeps the workload and the limits as they were. |
| the simulator's planted bugs | 1,500 seeds for 300, and one bug removed. | That bug is now masked by a second guard, and a transcript still pins the first. Nothing enforces any more that an ordinary run's 300 seeds catch the rest. Left. |

## A second independent check

The changes above had an author too, so someone else read each one, and planted a bug for it with `-overlay`.

| test | the planted bug | finding |
| --- | --- | --- |
| forged fingerprints | The referee takes a wrong state for drift. | Stricter, and fails. |
| the long uncommitted tail | Raft is not restarted after a snapshot. | Stricter, and fails with 20 snapshots for 20 writes. |
| a dead leader | Its hanging up is ignored. | Stricter, and hangs until the test's timeout. |
| the auditor | Two untrusted machines settle an audit. | Stricter, and objects. |
| benching | A higher threshold; a rate that never decays. | Stricter, and fails on each. |
| `audit.txtar` | The alarm is not counted. | Fails. Only its setup tries again, and every assertion is kept. |
| the tests of bugs 1 and 3 | Each guard is removed. | They fail. |
| a slow fleet | No slack; slack always; slack for a worker that has left. | The same steps and limits, moved to a helper. It fails on each. |
| signatures | `step_ms`, or a platform's name, is left unsigned. | No weaker, but **blind to both**: the task had no bundle, so adding one broke the signature whichever field changed. It now has a bundle and a grain, and fails. The signatures were right. |

Four corrections to the simulator came in c046327.

| correction | finding |
| --- | --- |
| A second pause no longer cuts the first short. | Harsher. |
| Workers dial nodes in turn, not at random. | Kinder, but it is what the real worker does. Unfair timeouts are still caught: 3 seeds in 300, with 1 s for an answer and no time to find a node. |
| The lab submits a discarded batch again. | Sound: the night does not end until it is in. Read only. |
| An attempt counts as an owner's word if its verdict comes in the entry that accepts the job. | **Slightly weaker**, and needed, since one entry can accept and then judge. The auditor cannot see the order within an entry. Accepting on one owner's word still fails 148 seeds in 300, and the old check passes 3,000. |

Allowing no time at all to find another node passes 3,000 seeds, so only the dispatcher's own tests guard the simulator's
bug 5. Two of them fail. Its bugs 10 and 11 now have tests, in `dispatch/hogs_test.go`, and each fails with its fix undone.

## A third independent check

More tests had been changed by the author of the code that they test. A newcomer read each change, and planted bugs for it.

| test | the change | finding |
| --- | --- | --- |
| the dispatcher's | They bring their own 5 s of patience, now that the default is 30 s. | Every limit is as it was, but **no test held the default any more**. One now does, and fails with 5 s for 30. |
| the browser's | The same, in the nodes' configuration. | As strict: it is the cluster that they had before, and no assertion changed. No bug was planted. |
| `accepting.txt` | The referee delivers, where a worker did. | Right for the new rule, but it was the only story in which **a worker delivers beside a trusted replay**. A new one has the replay lose its trace, and fails if the ledger insists on it. |
| the simulator's workers | They resume from tapes. | The check on freeing traces is no weaker. But every honest run then survived a crash that spared its disk, where **a real run under 10 s is lost**. Now about half are lost: 172 against 103 resumed, in 5,000 seeds. |
| signatures | The task has a grain and a bundle. | Stricter for their fields, but **blind to whether they are there at all**, which it had noticed before. It now tries both. It had never noticed an unsigned serial, which has a test of its own. The signatures were right. |

The same reading then took in every change that others made to an existing test, from 4de6cc6 to f881860.

| test | the change | finding |
| --- | --- | --- |
| the simulator's planted bugs | None, but backups were removed. | **One bug was no longer caught.** The auditor has a new check for it ([the simulator](../simulator.md#planted-bugs)), and all ten are caught again. |
| the simulator's pairs | An honest attempt counts from its grant, and a fourth trick is drawn. | The check is stricter. Each older trick is drawn a third less often. |
| stories and a test of backups | Removed with them. | The attacks are kept, against the replay that took their place. |
| six in the dispatcher, draining, and two of audits | The nodes' own pool is taken away for a while. | Sound: a replay would otherwise end the wait that they are about. No limit or assertion changed. |
| counting backups | Any third attempt counts. | Stricter where none is allowed. Where one is required, the time limit rules out a timeout. |
| `drill disputes` | It waits for each job's third run, not for their sum. | Stricter. |

The rest moved with their code, or only gained cases. Apart from the planted bugs, these were read and not mutated.

## A fourth independent check

This one was by reading, and took in the changes from f881860 to c551e04, and the third check's own.

| test | the change | finding |
| --- | --- | --- |
| `drill disputes` | Its patience is 30 days, not an hour. | A change of timing after a failure, so a replacement. It is justified, since going round a late answer is documented, and its checks are as they were. **No drill crashes thousands of disputes at the default patience**; only the simulator crosses crashes with it. |
| the margin before a race (71a5f06) | It grows with the patience. | Defensible, but made for that drill. At the default, a starved machine's queue can still be raced after 0.4 s. |
| the simulator | It loses runs at a crash, and its auditor checks commitments. | Both stronger. Nothing asserts that runs are both lost and resumed. |
| pausing a local node | It calls `freeze` directly. | It drops only a case of an option that was removed. |
