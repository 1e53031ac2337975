# The promises, checked on 7528288

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md), unchanged, against [the frozen list](../../check/PROMISES.md), with the seed 75002.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 680. [The check before](promises-on-50c21cc.md) was on 50c21cc.

**The whole run did not end in the time there was.** Other work left it less than one core, when that was measured, and it was stopped with 140 of its 195 scenarios and controls ended.
Most of the rest were played beside it, each by itself. **Seven never reached their end:** `small_batches_one`, `_three` and `_five`, both `very_long_*`, and `undeclared_sizes` and its control.

**Of the 90 rows, 23 are broken: 18 in the runs, and 5 by a known issue that the runs did not reach.** 62 held, and 5 held in part.
**No break is of a new kind.** Outside known-19 and known-20, no wrong result was accepted for a job that an honest worker had been given, and no honest worker was blamed.
No verdict named a wrong step, and no node crashed. checker6-1 no longer shows.

**"Held" means only that this kit met no counter-example,** and that the checker saw no [known issue](../../README.md#known-issues) against the row's own words.

## Broken, but not in the README's known issues

| id | rows | what the runs show |
| --- | --- | --- |
| checker7-1 | B4, B11 | This is what is left of checker5-2. Two honest drifters were the only owners. Their job had 6 runs where it had 64, but had not ended after 150 s, with both online. [By its cost](../bugs/checker5-2-drifters-run-one-job-again.md#cost), it ends as unresolved after about eight hours. No output is wrong. |

## Broken, and known

| rows | what the runs show | known as |
| --- | --- | --- |
| B1, B15, B16, D1, D39 | Old images of every machine served a stranger the old state, and confirmed a write. So did old or empty disks in new machines. Beside a bucket, a lone node served and three nodes refused. If one node kept its note, all refused. | known-44, known-26 |
| B2, D1 | Two honest machines that drifted alike had 4 wrong outputs of 4 accepted in `unseen_drift_alike`, and `wait` exited 0. With `--trusted-share 1`, none was wrong. | known-19 |
| B3, B11 | In `unseen_drift_flipped`, such a machine then flipped a bit, and its owner was suspended, with a sound machine. With the flip one step earlier, nobody else was barred. | known-20 |
| B6 | 584 lies in 18 runs got no verdict at their step. 416 were found after acceptance, 157 had a silent liar, and 10 a liar whose disk was wiped or rolled back. One liar was killed for good in mid-dispute. | checker-1, known-27 |
| B7 | Colluders got 86 wrong outputs accepted in 14 runs, with those built on them. 61 got an alarm. The other 25 are in `more_protection` and three of `forgotten_*`. | the README's first limit of the promises |
| D9 | **Only read.** A wrong output of a batch that was dropped a day ago can stay without an alarm. | operator3-11 |
| D11 | A machine that was back after 17 minutes got no verdict. That of the control got it. By reading, nor does a liar whose opponents are lost, if no replay can be had. | known-27, checker5-1 |
| D13 | In `unseen_drift_audited`, the audit gave each drifted output an alarm, and none a `drift` verdict. | checker-1 |
| D20 | **Only read.** One worker that vanishes ends a job that no trusted worker can run. | promises-1 |
| D22 | **Only read.** A right result can get an alarm if no trusted replay can be had. | known-34 |
| D31 | In the scripts of check/bugs, a member silently lacked a variable, had another user's name or another order of sorting, confused its home with its folder, found other things in `/proc` or a plain file for a link, or had other answers from MPI. A repeated `exec` kept an output that the model no longer gives. All three `unlike_home_*` held. | jail-4, clients3-1, clients3-2, clients3-3, clients4-8, break-jail-2, break-jail4-2, break-jail8-5, break-verify8-2, break-client7-3, guessed-link |
| D34 | A copy of a lost directory, with other times, did not free its job. | clients-15 |
| D46 | In two scripts, `verify` passed an output that the checked files do not give. The kit's own receipts and forgeries all held. | clients3-21, break-verify8-1 |
| D54 | Two colluders were each paid 6,000 units, where an honest owner got 44. | known-37 |
| D55 | A revoked token worked after the loss of every machine, but not if the bucket or the operator's list was left. It also worked on old images that served. | known-11, known-44 |
| D66, D70 | **Only read.** Images from before a restore serve a caller who has seen the restored cluster, if no restored node has kept its address and its notes. In the runs, no caller who had seen more was served. | operator3-19 |

By reading, operator3-1, operator3-12 and break-storage8-4 also break B16. The script of the last sent a caller to a retired address.

## The other rows

| rows | result |
| --- | --- |
| B18 | **In part.** 40,000 runs of 200,000 steps on 1,000 workers all gave the right output, with four cheats, 111 fault verdicts and a killed leader. But the grid was the least, and 996 workers shared four processes on one machine. |
| B20 | **In part.** The binary's build record says Go. The source was not read. |
| D21 | **In part.** `long_jobs` held. **Neither `very_long_*` had ended** when the run was stopped. |
| D59 | **In part.** `unlike_hosts` held. The jail ran on one real processor only (known-35). |
| D63 | **In part.** 40,000 results took 167 MB on each node, and their backup 183 MB. A node's memory peaked at 312 to 377 MB. **Speed was not checked.** |
| D53 | Held, both ways, with 50c21cc. |
| B9, B10 | Held, but only in [a second playing](#what-changed-since-50c21cc). 6,355 disputes were open when every node was killed. The count at the first crash could not be read. |
| B14, D5, D27 | Held by their words. Their rules complain in `unseen_drift_*`, since they take a drifter's root for true. |
| D3 | Held, since its bound is by weight. A pair won 166 of 903 draws. Six small owners won **891 of 914 with no sizes declared** (known-23). The control did not get that far. |
| D28, D30 | Held by their words. The script of clients3-7 had the same `submit` refused, but only after `program add` was repeated too. |
| D51 | Held by its words. The scripts of break-storage6-4 and break-storage9-2 stopped sound nodes, which is an outage and not a loss. |
| D58 | Held by its words. The script of break-client4-1 had a file sent that nobody had named, and that was no key or token. |
| B13, D16 | Held. Three scenarios stuck for want of a processor, as told below. The records of `small_batches_*` broke no other rule as far as they go, but they lack the last reading of every job. |
| D4, D56, D57 | Held, within the same limits as [before](promises-on-ace4183.md#each-row). |
| B5, B8, B12, B17, B19 | Held |
| D2, D6 to D8, D10, D12, D14, D15, D17 to D19, D23 to D26, D29, D32, D33, D35 to D38, D40 to D45, D47 to D50, D52, D60 to D62, D64, D65, D67 to D69 | Held |

Slow disks, stranded traces (leads-2) and native step functions were not tried.

## What changed since 50c21cc

D10 and D27 now count as held. They were broken only by reading, and those issues are now listed as fixed. The kit stages neither. No row that held is now broken, and nothing shows a regression.
`honest_side_lost` and `worker_disks_full` now hold, and so do the first scripts of break-storage7-1, break-storage7-2 and operator3-13.

These held then, and did not now. Each was traced as far as its record allows.

| scenario | now | cause |
| --- | --- | --- |
| `old_images_one_bucket` | **It served the old state.** | known-44. The node was killed 4.5 s after its image, and the bucket gets a note every 5 s. By the same chance `old_images_three_bucket` broke then, and held now. In 8 more runs on each build, of a copy that showed the bucket's notes, the bucket had a later note each time, and the nodes refused. |
| `commands` | **One lie got no verdict.** | known-27. The liar's disk was wiped a second after it had committed. |
| `bad_replay_flips` | **One lie got no verdict.** | known-27. The scenario killed the liar for good while its dispute was in the third round. |
| `first_twenty` | **Stuck.** | `program add` passed its limit of 90 s three times, where it had taken 5 s. The run then had less than one core. Played once more by itself, it held. |
| `exec_again` | **Stuck.** | At the same time, an `exec` twice passed its limit of 200 s. No saved output was wrong. Played once more by itself, it held. |
| `crash_in_disputes` | Could not tell. | Only 4,869 of 6,000 lies were made in 120 s, while one small write took up to 6 s. Whether the new syncs of traces (core4-6) added to that is not known. It was played once more, beside 50c21cc. Both got their 6,000 lies, and this build held. The other was stopped before its end. |
| `late_root` | Could not tell. | Its worker is slowed 15 times. That run timed out and began again, and had not ended in 90 s. Played once more, it held. |

`small_batches_one`, which then had lies with no verdict, now stuck too. Its lone node took up to 13 s to be ready, and was killed or paused about every 20 s, so a `submit` failed for 240 s. The node had come back each time.
A second playing had not stuck when it was stopped. `mid_run_drift_flipped` still cannot tell.

## The runs

| scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- |
| **the whole kit, twelve at a time: the 140 scenarios that ended** | **15,077** | **37,449** | **3,146** | 104 held, 33 broke a rule, and three could not tell. Three of the 33 are those that stuck. Every rule of `check.py` held. |
| 11 scenarios and 44 controls, each by itself | 3,461 | 10,099 | 295 | Six of these scenarios also ended in the whole run. All held, but for B6 in `retry` and in the control of `false_alarm`, as before. |
| `crash_in_disputes` and `late_root`, once more | 6,001 | 7,273 | 6 | Held |
| `whole_night` | 40,000 | 276 | 1 | Held |
| `sizes` | 40,000 | 11 | 0 | Held |
| `other_version_*`, with 50c21cc | 26 | 83 | 8 | Held |
| `hidden_state`, and its control | 600 | 20 | 0 | Held |
| `long_away`, and its control | 2 | 43 | 2 | As above. |
| 21 scripts of check/bugs | | | | Each showed its bug. 19 have a control, which passed. |
| 60 scripts of check/bugs/fixed | | | | 58 passed. break-labs-2.sh and break-ledger3-3.sh could not tell, since they need a part of the source. |

The checker removed the disks of the unfinished runs by mistake, about half a minute before it stopped them. Nothing that followed is counted.

Flaws were planted in the records, to show that the rules can fail. `rules.py` noticed all 48. `check.py` noticed all 51 that could be planted, and no record had room for two more.
