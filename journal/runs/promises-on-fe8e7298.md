# The promises, checked on fe8e7298

**Outside the threat model's limits, the check found no lost data, no wrong answer and no false blame.** It found one new fault, in a bound on uploads. No node panicked.

**The run was not whole: 381 of the 424 scenarios and controls ended.** An independent check, which wrote none of the product, played [the kit](../../check/README.md) for an hour on ten busy cores, with the seed 90109.
On so few cores `everything.py` waits behind `whole_night`, so a script called `run.sh` in another order, the short ones first. For the last quarter it took 7f8fc65e, which names silent liars in a new way.

| commit | ended | held | broke a rule | could not tell | jobs | calls | faults |
| --- | --- | --- | --- | --- | --- | --- | --- |
| fe8e7298 | 329 | 282 | 45 | 2 | 11,126 | 67,814 | 1,858 |
| 7f8fc65e | 63 | 57 | 6 | 0 | 12,741 | 36,778 | 1,432 |

Those that did not end are mostly long ones. They include `whole_night`, `sizes`, `odds`, `gamblers`, `undeclared_sizes`, `small_batches_three` and `_five`, and most upgrades. `spoil.py` was not run on these records.

## What was new

| scenario | what happened | whose fault |
| --- | --- | --- |
| `guarded_urls` | A token got URLs for 180 GiB, where D120 allows 128 and one upload of 30. By reading, the count that a node makes every 2 s forgets an upload that is being opened. | **The product's.** d1d697cb mended it, and the scenario then held once. |
| `earlier_night` | It expected a verdict for each wrong output. One lie had faded, and rightly got a verdict too. It now expects one for each job that has a lie or a wrong output. | The kit's |
| `unlike_home_copied+control` | It could not tell, since it lacked the `--clean-env` that the manual now asks for. | The kit's |
| `storm_of_ranks_whole` | Two liars were paired on a job of two steps, which rightly ended as both-wrong. The scenario wants every job accepted, and is unchanged. | The kit's |

Both mended scenarios held with the same seed, and a second reader found them at least as strict. `mid_run_drift_flipped` still cannot tell. `witnessed_images_empty` now holds.

## What was known

Every other break was a known issue or a limit. [`expected.toml`](../../check/expected.toml) now lists those by scenario, rule and words, and a whole run ends by sorting its breaks against that list.
Rules alone would be too coarse, since one rule judges all that a scenario saw. The list's words cannot show why a liar got only a range, so a new cause of that would pass for the old one in the listed scenarios.

| what | where, on fe8e7298 |
| --- | --- |
| **Old images of every machine served a stranger, without batches that had been confirmed.** | `old_images_one`, `_three`, `_moved` and `_empty` |
| **Two machines that drifted alike had wrong outputs accepted.** | four of `unseen_drift_*`, and both `drift_looked_back_*` |
| A step function's silent liar got only a range. | 22 scenarios, and `heir_gambles_ocean` |
| So did an executable's. In each case that was looked up, the trusted witness had left its question unanswered. | `doubts`, `gathered_few`, `storm_of_ranks_in_legs`, and two of `false_leg_*_basin`. On 7f8fc65e, the jobs that were looked up all had an alarm. |
| A lie from before an upgrade got no verdict. | both upgrades that ended |
| Colluders were paid for a false length, a right output got an alarm, and a lost directory stayed lost. | `false_length`, `forged_end_endless`, `lost_directory` |
| An audit, a backup and a wait reported a loss that cost nothing. These have been mended since, and are off the list. Each then held once. | `steered_legs`, `hinted_jobs_lost_in_backup`, `garbled_reads_all` |

## The panic on meeting a restored node

`old_majority_running` and its twin with a bucket were each played on five seeds. Every rule held, and all 20 old nodes exited 2.
Go exits 2 on a panic too, so the logs were searched as well. None has one. We do not know how often the panic showed before, so this is weak evidence.

## The lab's cases, and the scripts of old bugs

These are kept outside the repository. They ran on cores with a load of over 100. **None showed a relapse.** Those that did not pass were looked at, and most were played again. Both results are here.

| | as they stand | afterwards |
| --- | --- | --- |
| 43 cases | 38 passed, with all 11 of wrong answers. Two failed, and three lacked their software. | With the software, two of those three passed. That of numba is refused, and passes with the two flags that the refusals name. |
| | `one-byte-changed` ran out of time. In `bytes-pass-the-nodes`, the node moved 801 MB of 2,900, where a tenth is allowed. | On quieter cores both passed, the second with 224 MB. **Why load costs it so much more was not found.** |
| 122 bugs | 102 passed. protocol-6 showed, as it is known to. So did jail-8, by running out of time. | jail-8 passed on quieter cores. |
| | 18 could not tell. | jail-9 and known-9 passed on quieter cores. Ten passed in a copy with today's names and flags: edges-4, flaky-3, known-11, liveness-4 and -9, protocol-2, -3, -4 and -7, and storage-9. Until its pattern was mended, flaky-3 also ran another test, and so showed once by running out of time. |

Six still cannot tell. known-20 and protocol-5 could not before. known-2 starts a replaced ledger again, which is now refused. client-20 uses a part of the Python client that is gone.
client-16 made 973 of its 1,000 calls in time. promises-4 missed its situation, which the kit's `stopped_cancel` reached.
