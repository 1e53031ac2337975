# The promises, checked on 00d50eb

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md) against [the frozen list](../../check/PROMISES.md), with the seed 74001.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 280. [The check before](promises-on-b785609.md) was on b785609.
That one could only read most known issues. This one added 36 scenarios that stage them, each with a control, and one row.

**Of the 90 rows, 21 are broken: 20 in the records, and 1 by a known issue that the kit does not reach.** 65 held, and 4 held as far as one machine can show.
**Two breaks are new.** In the older scenarios, no wrong result was accepted for a job that an honest worker had been given, no honest worker was blamed, no verdict named a wrong step, and no node crashed.

**"Held" means only that this kit met no counter-example,** and that the checker saw no [known issue](../../README.md#known-issues) against the row's own words.

## New

| id | rows | what the records show |
| --- | --- | --- |
| checker4-1 | B15, B16, D39 | Three machines came back as old images. A caller who had seen more stopped all three nodes. After a plain restart they served the old state again, and confirmed a write. A lone node goes on refusing. known-44 admits only what comes *before* that call. It showed in `old_images_three`, `_three_bucket`, `_moved` and `_empty`. |
| checker4-2 | D44, D69 | After a restore had forgotten an alarm, `logs` printed that output as agreed, with exit 0 and no warning. A user who had seen the alarm only through `logs` then had the wrong output saved by `results --out`, with exit 0. It showed in `forgotten_logs`. Every command that receipts.md lists, and that was tried, refused. |

Each also showed in 3 runs of 3 of a script of its own, and not in its control.

## Broken, and known

| rows | what the records show | known as |
| --- | --- | --- |
| B1, B15, B16, D1, D39 | Old images of every machine served a stranger the old state, and confirmed a write. So did old or empty disks in new machines. A bucket made no difference. If one node kept its note, all refused. | known-44, known-26 |
| the same | A lone node whose clock had been ahead served from an old disk, in `fast_clock_unseen` and `fast_clock_hidden`. | break-last5-1, break-last5-2 |
| B2, D1 | Two honest machines that drifted alike had 3 wrong outputs of 9 accepted. `wait` exited 0, and `report` said `yes`. With `--trusted-share 1` there was none. | known-19 |
| B3 | An executable with a hidden draw had all four honest owners suspended. There was no fault verdict and the cause was no timeout, so this breaks the row's rule, which forbids all blame of the honest, rather than its words. | break-steps-4 |
| B4 | 13 of 300 jobs of a step function with hidden state used up their attempts, beside three honest workers. It was a WebAssembly module, where the known issue speaks only of native ones. | break-ledger3-3 |
| B6 | In the older scenarios, 536 lies in 15 of them got no verdict at their step. 286 were found after acceptance, 247 had a silent liar, and 2 a liar whose disk was wiped or rolled back. The last one's dispute, in `storm`, was still open when the record ended 100 s later. That was not explained. | checker-1, known-27 |
| B7 | In the older scenarios, colluders got 71 wrong outputs accepted in 12 of them, with those built on them. 58 got an alarm. The other 13 are in three scenarios in which the colluders were the whole fleet, and no audit was left. | the README's first limit of the promises |
| B11 | One of two such drifters flipped a bit, and its owner was suspended, with a sound machine. An audit alone suspended nobody. | known-20 |
| D11 | A machine that was back after 17 minutes got no verdict. After 13 it did. | known-27 |
| D13 | An audit refuted three roots that differed by the order of a sum. They got alarms, and no `drift` verdict. | checker-1 |
| D20 | **Only read.** One worker that vanishes ends a job that no trusted worker can run. That takes an hour, which is longer than a scenario may be. | promises-1 |
| D22 | All 16 outputs of a batch were right and got an alarm, when other cheats made the recalls. | known-34 |
| D31 | A member silently lacked a variable or a file in its home, in all three `unlike_home_*`. The scripts in check/bugs showed the other differences that they stage. | jail-4, break-jail3-3, break-jail-2, times-2, break-client3-3, break-client3-4, break-jail2-5 |
| D34 | A copy of a lost directory, with other times, did not free its job. | clients-15 |
| D54 | Two colluders were each paid 8,000 units for four jobs that are worth 44. | known-37 |
| D55 | A revoked token worked after the loss of every machine, but not if the bucket or the operator's list was left. It also worked after a fast clock, after a run without the folder for notes, and on old images, **even beside a bucket**. One lab's token had owners suspended in every lab. | known-11, break-last5-1, break-last4-2, known-44, break-steps-4 |

## The other rows

| rows | result |
| --- | --- |
| B18 | **In part.** 40,000 runs of 200,000 steps were all right, on 1,000 workers, with four cheats, 99 verdicts and a killed leader. The grid was 2 x 2, and 996 workers shared four processes. |
| B20 | **In part.** The binary's build record says Go, with no cgo. The source was not read. |
| D59 | **In part.** The jail ran on one real processor only (known-35). |
| D63 | **In part.** 40,000 outputs of 3 KB took 168 MB on a node and 183 MB in a backup. A node used 310 to 398 MB of memory. No speed was measured. |
| B14, D5, D27 | Held by their words. Their rules complain in `mid_run_drift_*`, since they take every honest worker's root for true. But there no worker had failed, no other root stood, and nothing was known. That break is counted under B2. |
| B9 | Held, with 6,026 disputes open at the first crash. |
| D3 | Held, since its bound is by weight. A pair with a fifth of the weight won 121 of 749 draws. Six owners with a tenth of the slots won 131 of 775 with all sizes declared, and **912 of 913 with none** (known-23). When they then lied, each wrong output got an alarm. |
| D52 | Held, also with jumping clocks and old images. See [below](#the-new-scenarios-were-mended-on-the-way) for two deletions that could not be judged. |
| D53 | Held for this build. 7d183a9 itself still rewrites this build's directory before it refuses it (checker2-1). |
| D70 | Held: no caller who had seen more was served from an old image, even after 300 new writes on it. |
| D4, D56, D57, D58 | Held, within the same limits as [before](promises-on-ace4183.md#each-row). |
| B5, B8, B10, B12, B13, B17, B19 | Held |
| D2, D6 to D10, D12, D14 to D19, D21, D23 to D30, D32, D33, D35 to D38, D40 to D43, D45 to D51, D60 to D62, D64 to D68 | Held |

One honest machine that drifted in mid-run had 211 of 300 earlier results recalled (protocol-6). Nobody was barred, under a tenth had a trusted replay, and `report` said `yes`. So that is a cost, and is not counted against B11.
The fixes of break-last3-1 and break-last4-1 held. So did every rule while nodes' clocks jumped by up to three days under load, with the built-in model only.

Power cuts, slow disks, stranded traces (leads-2) and native step functions were not tried.

## The runs

Every run is listed. All had the seed 74001, but for the last but one.

| scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- |
| **all 110 older ones, and five controls, six at a time** | **18,153** | **56,654** | **2,706** | Exit 1, for the rules of B6 alone. There were 6,884 fault verdicts. `chain_in_doubt_kept` could not tell, since its colluders were caught too early, and was not played again. `forgotten_alarm` was staged, and held. |
| `whole_night`, `sizes`, `other_version_*` | 80,026 | 349 | 9 | `other_version_newer` broke D53, through 7d183a9. The others held. |
| drafts of the new ones, in three runs | 1,718 | 13,879 | 114 | See below. |
| **35 new ones, and their controls** | **2,966** | **13,435** | **183** | As above. |
| `long_away`, and its control | 2 | 41 | 2 | As above. |
| seven new ones once more, as mended, and their controls, in three runs | 3,363 | 14,363 | 62 | As above. |
| `old_images_one_bucket` and `jumping_clocks_bucket`, with the seeds 74002 to 74013 | 1,816 | 10,097 | 96 | The first showed known-44 every time, and the second held. |
| 15 scripts of check/bugs, and their controls | | | | Each showed its bug, and each control passed. break-ledger3-3.sh was not run, since it needs a part of the source. |

Of the whole pass's faults, 1,643 were rotten or shortened files. The rest were 274 kills, 204 pauses, 196 cuts, 140 old disks, 131 wiped disks and 118 others.
In their last form, all the new controls pass but one. That of `false_alarm` has no false alarm, and breaks B6 by checker-1.

Flaws were planted in the whole pass's records, to show that the rules can fail. `rules.py` noticed all 46. `check.py` noticed all 52 that could be planted, and no record had room for one more.

## The new scenarios were mended on the way

[A second reader](#the-second-readers-verdict) has checked these changes.

- `false_alarm`, `forgotten_logs` and `mid_run_drift_flipped` did not bring their situations about at first. The first two now lie in the last step. The third has two jobs and not nine, since a sample often saw the drift first.
- `jumping_clocks` first had executables, which a node refuses under the tool that moves its clock. It then restarted a node before the old one had freed its port.
- The scenarios with a bucket first forbade every deletion, and failed twice, each time for one object of an accepted output. **Those two records do not say whether another copy was left.**
  They now judge as `in_a_bucket` does, which lets a second copy go. In 34 later runs five objects were deleted, and each had another copy.
- The control of `undeclared_sizes` first broke D3, with 21 of 95 draws where a fifth is allowed. So few draws cannot tell 17% from 20%. The limit stayed, and there are now eight times as many.

## What changed in the kit

No older scenario has changed. One rule has: that of D4 compares two wall-clock stamps, and now skips a pair between which a scenario has set the clock back. Only `jumping_clocks` does that.
The list has the new row D70, and its column *how* names the new scenarios.

## The second reader's verdict

An independent tester read these changes. The drafts were not kept, so it compared the final scenarios with the account above.

| change | verdict |
| --- | --- |
| D4 skips a pair | Sound. It needs both a fault of the clock in the record and stamps that go back by over 500 s, so no older scenario is touched. A jump forward lets a pair pass unjudged too. So `jumping_clocks` says little about D4. |
| `false_alarm`, `forgotten_logs`, `mid_run_drift_flipped` | Sound. Only the staging changed, and each says "could not tell" if its situation does not come about. |
| `jumping_clocks` | Sound, but no executable meets a jumping clock. |
| the scenarios with a bucket | The first form was wrong, since a second copy may go. But the new one was **weaker** than `in_a_bucket`, which also requires that no output was computed again. It would have missed a last copy that was deleted and then stored again. The bucket now notes that at the moment of each deletion. The two early failures stay unexplained. |
| the control of `undeclared_sizes` | Sound. With a true share of 17%, 21 or more of 95 comes about once in nine runs. More draws under the same limit catch a real excess more surely. The control can still fail by chance, about once in 100 runs with 775 draws. |

**The rule of D4 later failed twice,** in [`gamblers`](tester-core3.md) and in `in_a_bucket_one`. The rule was wrong. It took no run to be late within 3 s, but once every job of a batch has started, a run is late as soon as its worker has gone.
Both records have the first run as late. In the second, the only node had been frozen six seconds before, and the other run began after 265 ms. The record of the first was not read again.
D4 is about the draw, and a run beside a late one is no check until a draw falls on its party. That draw still follows the first root, as `pairing.txt` shows in the ledger's tests. The protocol's page did not name this case, and now does.
[The new rule](changed-tests-evidence3.md) allows just that case.
