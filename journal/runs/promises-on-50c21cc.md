# The promises, checked on 50c21cc

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md) against [the frozen list](../../check/PROMISES.md), with the seed 75001.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 300. [The check before](promises-on-649606f.md) was on 649606f.
The whole kit was played once, unchanged. [What was added to it](#changes-to-the-kit) was played beside it.

**Of the 90 rows, 25 are broken: 18 in the runs, and 7 by a known issue that the runs did not reach.** 61 held, and 4 held as far as one machine can show. None went unchecked.
**No break is of a new kind, but checker5-1, which nobody could repeat, now repeats at will.** In the whole kit, no wrong result was accepted for a job that an honest worker had been given,
no honest worker was blamed, no verdict named a wrong step, and no node crashed. The added scenarios show the first two, by known-19 and known-20.

**"Held" means only that this kit met no counter-example,** and that the checker saw no [known issue](../../README.md#known-issues) against the row's own words.

## New

| id | rows | what the runs show |
| --- | --- | --- |
| checker6-1 | B6, D11 | This is checker5-1, or its twin. A faulty machine was a few seconds late, and its job was accepted on one honest worker and a node's replay. Those two then lost their disks. The machine kept its trace, but both disputes were abandoned, and no other run was made. After two minutes it had no verdict, and was still `active`. That showed in 3 runs of 3 of a script of its own, in both runs of `honest_side_lost`, and in no control. It shows on 00d50eb too. The whole kit met it twice by chance: in `parties` the replaying node was cut off, and in `worker_disks_full` the only honest opponent had a full disk. |

## Broken, and known

| rows | what the runs show | known as |
| --- | --- | --- |
| B1, B15, B16, D1, D39 | Old images of every machine served a stranger the old state, and confirmed a write. So did old or empty disks in new machines. Beside a bucket, a lone node refused and three nodes served. If one node kept its note, all refused. | known-44, known-26 |
| B16 | In two scripts, an old majority went on serving after a restore, and 8 of 10 confirmed batches were not in the restored cluster. | break-storage7-1, break-storage7-2 |
| B2, D1 | Two honest machines that drifted alike had 4 wrong outputs of 4 accepted in `unseen_drift_alike`. `wait` exited 0, and `report` said `yes`. With `--trusted-share 1`, none was wrong. | known-19 |
| B3, B11 | In `unseen_drift_flipped`, such a machine then flipped a bit in the last state of a stretch. Its owner was suspended, with a sound machine. That is no verdict, but the rule of B3 counts it as blame. With the flip one step earlier, nobody else was barred. | known-20 |
| B4, B11 | In its script, two drifters ran one job 64 times, and it ended as unresolved. In `mid_run_drift_audited`, one job had 35 runs. | checker5-2 |
| B6 | In the whole kit, 815 lies in 22 runs got no verdict at their step. 436 were found after acceptance, 364 had a silent liar, and 13 a liar whose disk was wiped or rolled back. The other 2 are checker6-1. | checker-1, known-27 |
| B7 | Colluders got 113 wrong outputs accepted in 18 runs, with those built on them. 69 got an alarm. The other 44 are in six runs in which the colluders were the whole fleet, and no audit was left. | the README's first limit of the promises |
| D9 | **Only read.** A wrong output of a batch that was dropped a day ago can stay without an alarm. | operator3-11 |
| D10 | **Only read.** The referee once gave up on steps that were slow to check, so a silent liar was not refuted. | break-ledger6-3 |
| D11 | A machine that was back after 17 minutes got no verdict. One that was back after 13 got it. | known-27 |
| D13 | In `unseen_drift_audited`, the audit gave each drifted output an alarm, and none a `drift` verdict. | checker-1 |
| D20 | **Only read.** One worker that vanishes ends a job that no trusted worker can run. | promises-1 |
| D22 | **Only read.** A right result can get an alarm if no trusted replay can be had. With one, `false_alarm` had no false alarm. | known-34 |
| D27 | **Only read.** A job that names a whole batch does not hand on that one of its jobs ignored a restart file, so `report` can miss what is known. | clients3-15 |
| D31 | In the scripts of check/bugs, a member silently lacked a variable, had another user's name, found a directory or a file in its home that is not there, or found a plain file for a link. A repeated `exec` kept an output that the model no longer gives. All three `unlike_home_*` held. | jail-4, clients3-2, clients3-3, break-jail-2, break-jail4-2, break-client7-3, guessed-link |
| D34 | A copy of a lost directory, with other times, did not free its job. | clients-15 |
| D46 | In its script, `verify` passed an output that the checked files do not give, since it depends on a file's time. The kit's own receipts and forgeries all held. | clients3-21 |
| D54 | Two colluders were each paid 8,000 units for four jobs that are worth 44. | known-37 |
| D55 | A revoked token worked after the loss of every machine, but not if the bucket or the operator's list was left. It also worked on old images that served. | known-11, known-44 |
| D66, D70 | **Only read.** Images from before a restore serve a caller who has seen the restored cluster. In the runs, no caller who had seen more was served. | operator3-19 |

By reading, operator3-1, leads6-3 and operator3-12 also break B16. The kit stages none of them.

## The other rows

| rows | result |
| --- | --- |
| B18 | **In part.** 40,000 runs of 200,000 steps on 1,000 workers all gave the right output, with four cheats and a killed leader. Each of the 101 fault verdicts matched its cheat's confession. Lies with no verdict were not looked for. But the grid was the least, and 996 workers shared four processes on one machine. |
| B20 | **In part.** The binary's build record says Go, with no cgo, and it is linked statically. The source was not read. |
| D59 | **In part.** Workers with other limits, cores and clocks agreed, and so did two on emulated processors of Intel's. The jail itself ran on one real processor only, of AMD's (known-35). |
| D63 | **In part.** The sizes held. 40,000 results took 167 MB on each node, where "about 160" is stated, and their backup 183 MB, as stated. A node's memory peaked at 325 to 388 MB, where up to 1.1 GB is stated for short jobs. **Speed was not checked,** since the machine was shared. |
| D53 | Held. This build refused the disks, backups and workers of 00d50eb and 7d183a9, and changed no file. 00d50eb did the same with this build's. 7d183a9 refused them too, but changed the directory, on which this build then started. That is its own checker2-1, which has been fixed since. |
| B9 | Held, but with 5,999 disputes open at the first crash, which is one under the row's 6,000. |
| B14, D5 | Held by their words. Their rules, and that of D27, complain in `unseen_drift_*`, since they take a drifter's root for true. |
| D3 | Held, since its bound is by weight. A pair with a fifth of the weight won 120 of 772 draws. Six owners with a tenth of the slots won 123 of 795 with all sizes declared, and **878 of 894 with none** (known-23). |
| D28, D30 | Held by their words. The script of clients3-7 had the same `submit` refused, but only after `program add` was repeated too. |
| D51 | Held by its words. The scripts of operator3-13 and break-storage6-4 stopped sound nodes, which is an outage and not a loss. |
| D58 | Held by its words. The script of break-client4-1 had a file sent that nobody had named, and that was no key or token. |
| D4, D56, D57 | Held, within the same limits as [before](promises-on-ace4183.md#each-row). |
| B5, B8, B10, B12, B13, B17, B19 | Held |
| D2, D6 to D8, D12, D14 to D19, D21, D23 to D26, D29, D32, D33, D35 to D38, D40 to D45, D47 to D50, D52, D60 to D62, D64, D65, D67 to D69 | Held |

One honest machine that drifted in mid-run had 217 of 300 earlier results recalled (protocol-6). Nobody was barred, and `report` said `yes`.
Power cuts, slow disks, stranded traces (leads-2) and native step functions were not tried.

## What changed since 649606f

No row that was broken now holds. B3 held, and now counts as broken, because known-20 is staged again. D10, D27 and D46 held, and now count as broken, for known issues that have been listed since.
B2 and D13 were only read, and now show in a run. Nothing shows a regression.

| scenarios | then | now |
| --- | --- | --- |
| `commands`, `worker_disks_short`, `steering` | Each had a lie with no verdict. | Held. No fix is known to have done that, so it is probably chance. |
| **`worker_disks_full`** | Held | **One lie got no verdict** (checker6-1). |
| **`small_batches_one`, `_five`** | Held | **Four lies got no verdict.** Each liar's disk was wiped or rolled back within 20 s (known-27). In one of them the honest side's was wiped too. |
| `mid_run_drift_flipped` | It could not tell. | It still cannot: this time a drifter failed the test of admission. `unseen_drift_flipped` does its work. |

## Changes to the kit

No row, rule or limit was weakened, and every old scenario is still there.

- `unseen_drift_*` stage known-19 and known-20 again, with jobs that a delivery still takes. They expect all that `mid_run_drift_*` do, and `_audited` also expects a `drift` verdict.
  Two drafts were played first. In most of their runs a drifter failed the test of admission, so they could not tell. The machines now begin to drift after that test.
- `honest_side_lost` stages checker6-1.
- `other_version_older` took `found_by` out of the older build's configuration. 00d50eb needs that field to found a cluster, so its first run stuck before the two versions had met.
  The field is now taken out only for a build that does not know it. Nothing that the scenario expects has changed.

## The runs

| scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- |
| **the whole kit: 144 scenarios and 39 controls, ten at a time** | **21,943** | **68,841** | **3,534** | Exit 1. 152 held, 30 broke a rule, and one could not tell. There were 7,974 fault verdicts. Every rule of `check.py` held. Every control passed but that of `false_alarm`. |
| `whole_night` | 40,000 | 224 | 1 | Held |
| `sizes` | 40,000 | 11 | 0 | Held |
| `other_version_*`, with 00d50eb and with 7d183a9 | | | | As above. They were played with the old kit, and all but `_newer` with 7d183a9 again with the changed one. |
| the 6 added scenarios and their controls | 44 | 1,367 | 37 | As above. They were played twice, and the figures are of the second time. Each showed the same bugs both times, and every control passed. |
| `hidden_state`, and its control | 600 | 20 | 0 | Held |
| `long_away`, and its control | 2 | 44 | 2 | As above. |
| 16 scripts of check/bugs | | | | Each showed its bug. 13 have a control, which passed. |
| 7 scripts of check/bugs/fixed | | | | Five passed. break-labs-2.sh and break-ledger3-3.sh could not tell, since they need a part of the source. |
| 8 other stagings of checker6-1 | | | | It also showed when the replaying node was killed and stayed down. It did not when that node only restarted, or when only workers were lost. |

Of the whole kit's faults, 2,060 were rotten or shortened files. The rest were 451 kills, 239 cuts, 229 pauses, 201 wiped disks, 169 old disks and 185 others.

Flaws were planted in its records, to show that the rules can fail. `rules.py` noticed all 48. `check.py` noticed all 51 that could be planted, and no record had room for two more.
