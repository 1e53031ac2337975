# The promises, checked on 649606f

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md) against [the frozen list](../../check/PROMISES.md), with the seed 74002.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 290. [The check before](promises-on-00d50eb.md) was on 00d50eb.
The kit was not changed, and no scenario was played twice.

**Of the 90 rows, 21 are broken: 14 in the runs, and 7 by a known issue that the runs did not reach.** 64 held, 2 held as far as one machine can show, and 3 were not checked.
**Two breaks are new,** and neither gives a wrong output. No wrong result was accepted for a job that an honest worker had been given, no honest worker was blamed, no verdict named a wrong step, and no node crashed.

**"Held" means only that this kit met no counter-example,** and that the checker saw no [known issue](../../README.md#known-issues) against the row's own words.

## New

| id | rows | what the runs show |
| --- | --- | --- |
| checker5-1 | B6 | A liar that kept its disk was refuted, and got no verdict, after the honest side of its dispute could not answer. In `worker_disks_short` the dispute had reached the very step. In `commands` no second dispute was opened, though another honest run had ended. **It was seen twice, and not repeated:** five other stagings all gave the verdict. |
| checker5-2 | B4, B11 | The only two owners online were honest, and added in the same other order. One job was given to them again and again. It had 64 runs and 63 disputes, and ended as unresolved. That showed in 3 runs of 3 of a script of its own, and not in its control. It shows on 00d50eb too. In `mid_run_drift_alike`, nine jobs brought 141 drift verdicts before sound workers came. No rule of the kit notices that. |

## Broken, and known

| rows | what the runs show | known as |
| --- | --- | --- |
| B1, B15, B16, D1, D39 | Old images of every machine served a stranger the old state, and confirmed a write. So did old or empty disks in new machines. Beside a bucket, with images that lacked only two seconds, a lone node refused and three nodes served. If one node kept its note, all refused. | known-44, known-26 |
| B2, D1 | **Only read.** Two honest machines that drift alike can have a wrong output accepted. The kit's jobs are now caught at delivery, so it no longer stages this. Two tries with the jobs that the bug's file names gave no wrong output either. | known-19 |
| B6 | In the whole kit, 655 lies in 22 runs got no verdict at their step. 438 were found after acceptance, 194 had a silent liar, and 21 a liar whose disk was wiped or rolled back, which the README does not name. The other 2 are checker5-1. | checker-1, known-27 |
| B7 | Colluders got 128 wrong outputs accepted in 18 runs, with those built on them. 83 got an alarm. The other 45 are in six runs in which the colluders were the whole fleet, and no audit was left. | the README's first limit of the promises |
| B11 | **Only read,** beside checker5-2. A drifter's owner can be suspended. `mid_run_drift_flipped` could not tell. | known-20 |
| D9 | **Only read.** A wrong output of a batch that was dropped a day ago can stay without an alarm. | operator3-11 |
| D11 | A machine that was back after 17 minutes got no verdict. | known-27 |
| D13 | **Only read.** A drift that an audit finds gets no `drift` verdict. `mid_run_drift_audited` no longer stages this. | checker-1 |
| D20 | **Only read.** One worker that vanishes ends a job that no trusted worker can run. | promises-1 |
| D22 | **Only read.** A right result can get an alarm if no trusted replay can be had. With one, `false_alarm` had no false alarm. | known-34 |
| D31 | In the scripts of check/bugs, a member silently lacked a variable, had another user's name, found a directory in its home that is not there, or found a plain file for a link. All three `unlike_home_*` held. | jail-4, clients3-2, clients3-3, break-jail-2, guessed-link |
| D34 | A copy of a lost directory, with other times, did not free its job. | clients-15 |
| D54 | Two colluders were each paid 8,000 units for four jobs that are worth 44. | known-37 |
| D55 | A revoked token worked after the loss of every machine, but not if the bucket or the operator's list was left. It also worked on old images that served. | known-11, known-44 |
| D66, D70 | **Only read.** Images from before a restore serve a caller who has seen the restored cluster. In the runs, no caller who had seen more was served. | operator3-19 |

By reading, operator3-1 and operator3-12 also break B16. The kit stages neither.

## The other rows

| rows | result |
| --- | --- |
| B18, D53, D63 | **Not checked.** `whole_night` and `sizes` need many cores, and the machine was shared. `other_version_*` were not played. |
| B20 | **In part.** The binary's build record says Go, with no cgo. The source was not read. |
| D59 | **In part.** The jail ran on one real processor only (known-35). |
| B9 | Held, but with 5,938 disputes open at the first crash, which is a little under the row's 6,000. |
| D3 | Held, since its bound is by weight. A pair with a fifth of the weight won 131 of 762 draws. Six owners with a tenth of the slots won 122 of 736 with all sizes declared, and **883 of 904 with none** (known-23). |
| D51 | Held by its words. The script of operator3-13 stopped a sound node, which is an outage and not a loss. |
| D58 | Held by its words. The script of break-client4-1 had a file sent that nobody had named, and that was no key or token. |
| D4, D56, D57 | Held, within the same limits as [before](promises-on-ace4183.md#each-row). |
| B3, B5, B8, B10, B12 to B14, B17, B19 | Held |
| D2, D5 to D8, D10, D12, D14 to D19, D21, D23 to D30, D32, D33, D35 to D38, D40 to D50, D52, D60 to D62, D64, D65, D67 to D69 | Held |

One honest machine that drifted in mid-run had 254 of 300 earlier results recalled (protocol-6). Nobody was barred, and `report` said `yes`.
Power cuts, slow disks, stranded traces (leads-2) and native step functions were not tried.

## What changed since 00d50eb

B3, D44 and D69 were broken, and now held. D9, D66 and D70 held, and now count as broken, for known issues that have been listed since.

| scenarios | then | now |
| --- | --- | --- |
| `old_images_*` | Three nodes served again after they had been stopped (checker4-1). | They go on refusing. `old_images_one_bucket` held in full. |
| `forgotten_logs` | `logs` vouched after a restore (checker4-2). | Held |
| `fast_clock_unseen`, `_hidden`, `_token`, `older_list` | An old disk served, or a revoked token worked. | Held |
| `hidden_draw`, `hidden_state` | Honest owners were suspended, and jobs were given up. | Held |
| `unlike_home_*` | A member lacked a variable or a file. | Held |
| `false_alarm` | 16 right outputs got an alarm. | None did. It breaks B6 by checker-1, as its control does. |
| `mid_run_drift_alike`, `_audited` | Wrong outputs were accepted. | Their rules held, but see checker5-2. |
| `chain_in_doubt_kept` | It could not tell. | It broke only B6, by checker-1. |
| **`mid_run_drift_flipped`** | It showed known-20. | **It could not tell,** since neither of its jobs was accepted. It needs other jobs. |
| **`commands`, `worker_disks_short`** | Held | **One lie in each got no verdict** (checker5-1). |
| **`steering`, `meddling`** | Held | **Three lies got no verdict.** Each liar's disk was wiped or rolled back within about 10 s. |

## The runs

| scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- |
| **the whole kit: 144 scenarios and 39 controls, twelve at a time** | **21,625** | **70,158** | **2,934** | Exit 1. 152 held, 30 broke a rule, and one could not tell. There were 6,889 fault verdicts. Every rule of `check.py` held. Every control passed but that of `false_alarm`. |
| `hidden_state`, and its control | 600 | 20 | 0 | Held |
| `long_away`, without its control | 1 | 19 | 1 | As above. |
| 8 scripts of check/bugs | | | | Each showed its bug. Five have a control, which passed. |
| 6 scripts of check/bugs/fixed | | | | Four passed. break-labs-2.sh and break-ledger3-3.sh could not tell, since they need a part of the source. |
| drafts of scripts for the two new breaks | | | | As above. With another job, both drifters failed the test of admission, and that job waited. |

Of the whole kit's faults, 1,521 were rotten or shortened files. The rest were 436 kills, 238 pauses, 214 wiped disks, 193 cuts, 142 old disks and 190 others.

Flaws were planted in its records, to show that the rules can fail. `rules.py` noticed all 48. `check.py` noticed all 51 that could be planted, and no record had room for two more.
