# The changes to `check/` in ee6649e

An independent tester read each changed line of the existing rules and scenarios. The new scenarios in `hosts.py` and `relapses.py` only add, and were not judged.

| change | verdict |
| --- | --- |
| B3 lets an honest worker be barred, if its token was revoked | The old rule was wrong for the new scenario `revoked_invitation`: a revocation is no blame. Only that scenario records one. The exception is narrow: that worker, that reason, and still no fault. **But it also excused a bar from before the revocation.** Now it does not, and a spoilt record shows that the reason alone excuses nothing. |
| B2, B14, D5 and D27 go by `forged`, and not by `wrong` | Stricter. They skipped chained jobs, or those with a wrong parent. For a job with no wrong ancestor the two are the same. |
| An all-clear includes `--out`, and the batch's ancestors | Stricter. |
| B4 wants a cause for each job that is given up | Stricter, with **one new gap**: a failure that no owner vouched for passed as the work of colluders. It is closed, and has a spoilt record. |
| B13 counts a SIGKILL or SIGTERM that the kit did not send | Stricter. |
| D10, D15, D22, D26 and D64 | New rules. |
| `tokens`, `revoked_and_restored`, `damaged_*`, `full_disk`, `grow`, `strangers`, `held_up_write`, `old_disks` | Stricter. A command or node that merely fails no longer counts as a refusal. |
| `workflows`, `exec_again`, `first_twenty`, `conviction`, `worker_limits`, `burglars` | Stricter. Outputs are judged after every exit 0, and a check that could be skipped is always made. |
| `dismissed`, `bad_replay`, `empty_disk_and_bucket` | As strict. A run that did not stage its case now says "could not tell", where it passed. |
| `PROMISES.md` | No promise's words changed. Two rows are new. |

## The set-up of `other_version_*`, in 4066586b

Another independent tester checked it. The kit took `found_by` out of the older build's configuration, and now does so only if that binary does not hold the word.

**The old set-up was wrong, and the new one is as strict.** A build that knows the field takes its absence to mean that the time to found a cluster has passed, so the scenario could not begin. No expectation has changed.
The word is in 00d50eb and 50c21cca, and not in ace4183 or 7d183a9. `other_version_older` held with each of the first three, and in each record the coordinator and the restore were refused for their data format, not for the configuration.

## Three scripts that read `exec`'s memo

`fixed/operator4-2.sh` and `fixed/operator4-8.sh` could not tell in a run of CI, because they took a batch's name from the memo with `sed`, and the memo had changed.
They and `fixed/operator4-1.sh` are now their tester's later copies, which read it as JSON. The first two fail on 50c21cca, and pass now.
