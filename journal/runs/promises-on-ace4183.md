# The promises, checked on ace4183

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md) against [the frozen list](../../check/PROMISES.md).
Every node and worker was a process of its own, on one machine whose 32 cores had a load of 100 to 340. [The check before](promises-of-the-last-round.md) was on 075dfb68.

**Of the 89 rows, 9 are broken, 76 held, and 4 held as far as one machine can show.** One break is new, and lost no data.
No wrong result was accepted for a job that an honest worker had been given. No honest worker was blamed, no verdict named a wrong step, and no node crashed.

| what is broken | rows | where it shows |
| --- | --- | --- |
| If every node has an old disk, a caller with no mark is served the old state (known-44). | B1, B15, B16, D1, D39 | `all_disks_old_one`, `all_disks_old_three` |
| Some lies get no verdict at their step (known-27, checker-1). Of 358, 200 were found after acceptance, 149 had a silent liar, and 9 a liar that lost its disk. | B6 | 14 scenarios of the whole pass, and `chain_in_doubt_*` |
| Two colluders who hold both runs of a job get a wrong result accepted. | B7 | 42 wrong outputs in seven scenarios of the whole pass, with those built on them. Each got an alarm. |
| A token that was revoked after a backup works again, if that is restored on a machine without the note (known-11). | D55 | `revoked_and_restored_elsewhere` |
| **New (checker2-1).** A coordinator refuses another version's directory, but first rewrites the files of both stores, and adds one. The version that wrote it still served everything. | D53 | `other_version_older`, `other_version_newer` |

**"Held" means only that this kit met no counter-example.** Other testers, who read the code, reported bugs on the same day against rows that held here:
B3, B4, D9, D10, D22, D24 to D29, D31, D42, D43, D46, D51 and D56. The kit does not reach their cases, and this check did not repeat them.

## The runs

Every run is listed. The whole pass used the kit as it was saved. Its records were then judged again by the stricter rules below, which found nothing more.

| seed | scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- | --- |
| **73001** | **all 94, and two controls** | **18,059** | **52,744** | **915** | Every scenario finished. There were 6,663 fault verdicts. |
| 73001 | `very_long_*`, beside that pass, in case it ran out of time | 12 | 40 | 2 | |
| 73002 | 17 new or mended ones | 623 | 4,262 | 1,291 | checker2-1. Three scenarios had mistakes. |
| 73003 | 17 mended ones | 910 | 3,564 | 95 | The new control in `conviction` had a mistake. |
| 73004 | `whole_night` | 40,000 | 223 | 1 | |
| 73005, 73006 | 10 new or mended ones | 40,627 | 3,906 | 874 | |
| 73007 | 18, with five controls, and then `bad_replay_*` again | 311 | 1,756 | 31 | `bad_replay_silent` was not staged at first. |

The faults of the whole pass were 232 kills, 171 pauses, 171 cuts, 118 old disks, 115 wiped disks, 34 traps for a node that votes too soon, and 74 others.
Most faults of the later runs were single flipped bits and shortened files on workers' disks.

Flaws were planted in the records, to show that the rules can fail. `rules.py` noticed all 44. `check.py` noticed all 51 that could be planted, and no record had room for the same two as before.

## Each row

| rows | result |
| --- | --- |
| B1, B15, B16, D1, D39 | **Broken** when every disk is old and the caller has no mark. They held in every other scenario. |
| B6, B7, D55 | **Broken**, as above. The rest of D55 held. |
| D53 | **Broken** for a node's directory, in both directions between ace4183 and 7d183a9. Backups and workers were refused as promised. |
| B18 | **In part.** 40,000 runs of 200,000 steps were all right, on 1,000 workers, with four cheats, 100 verdicts and a killed leader. The grid was 2 x 2, and 996 workers shared four processes. Lies with no verdict were not counted. |
| B20 | **In part.** The binary's build record says Go, with no cgo. The source was not read. |
| D59 | **In part.** A program that prints all it can learn of its host gave one root under other cores, limits, address layouts and kernel names. The built-in model agreed on two emulated Intel processors. The jail ran on one real processor only. |
| D63 | **In part.** 40,000 outputs of 3 KB took 168 MB on each node and **183 MB in a backup, where 160 MB is stated**. The scenario allows a quarter more. A node used 303 to 364 MB of memory. No speed was measured. |
| B2, B3, B11 | Held. The kit has no drift that begins in mid-run and no step function of its own, so it does not reach known-19, known-20 or jail-10. |
| B4, B5, B8, B10, B12, B13, B17, B19 | Held |
| B9 | Held, with 6,000 disputes open at the first crash. checker-7 was not seen. |
| B14, D26, D27 | Held, now for chained jobs too. |
| D3 | Held: a pair with a fifth of the weight won 160 of 747 draws. No worker was hostile, and the bound for a whole job was not measured. |
| D4 | Held, for the order of the two runs. What a worker learns was not checked. |
| D9, D22, D31, D54 | Held, for small batches and the kit's small C programs. The README's known issues that are against them were not tried. |
| D11 | Held after 45 s away. Over 15 minutes was not tried. |
| D16 | Held, now with rotten, shortened and full disks too. |
| D32 | Held. checker-6 was not seen. |
| D52 | Held. No run was long enough to see an object deleted rightly. |
| D56 | Held against strangers with no token. No hostile worker was tried. |
| D57, D58 | Held against eleven simple escapes. `verify` was not attacked. |
| D2, D5 to D8, D10, D12 to D15, D17 to D21, D23 to D25, D28 to D30, D33 to D38, D40 to D51, D60 to D62, D64 to D67 | Held |
| D68, D69 (new) | Held |

Power cuts, jumping clocks and slow disks were not tried.

## The review of the 38 newest scenarios

The checker wrote none of them, and read each against its rows. Their author's seven mends excuse nothing that a row forbids, except that D4 cannot see
a check that starts over 3 s into the first run. But many scenarios could pass without showing anything. All that follow are mended, and were played again.

| scenario | how it was weaker than its row | now |
| --- | --- | --- |
| `tokens`, `revoked_and_restored_*` | Any failure counted as a refusal, even a timeout or a wrong flag. | A command must be denied in those words, and every node must answer 401. Seven more commands are tried. |
| `worker_limits` | The check of `--upload` was skipped in silence under 21 runs. One run here had 16. | It is always made, or the run cannot tell. |
| `burglars` | The try with `int 0x80` failed at its `mmap`, and `kill(-1)` came after a call that ends the job. So neither was ever made. Unsaved outputs would have passed, and so would any failure of `exec`. | Two more tries reach those calls. The outputs must be there, and a refusal must name the file. |
| `workflows`, `exec_again`, `retry` | Only the last try was judged, so it could mend an earlier exit 0 with wrong files. Any failure was tried again for four minutes. | The files are judged after each exit 0, in the first two. A try may fail only for an outage. |
| `bad_replay_*` | The nodes make most replays, and the bad worker may get none. That happened in one run here. | Batches come until it has been wrong. No run has needed a second batch since. |
| `dismissed_*` | They passed if the honest worker had already committed, or its pause had failed. | The run then cannot tell. |
| `conviction` | It passed if the machine never came back, or its owner could get no work. | The cluster must have met it, and a new machine of that owner must get work. |
| `damaged_ledger`, `full_disk_*` | Nothing showed that a node ever met the fault. | A node's log must say so. |
| `damaged_alone_*` | Any exit 2 was allowed, and D40's "recovers" was not tried. | The exit must name the damage, and a restore must bring everything back. |
| `held_up_write` | It tried one order of two calls. | It also tries the other, and a call that was refused (replica-1). |
| `first_twenty` | It read only the word `paused`. | No more jobs may start. |
| `grow`, `strangers`, `empty_disk_and_bucket_one` | They did not check that the cluster grew, that the strangers got through, or that the node ran and the bucket had objects. | They do. `strangers` also bounds a node's memory. |
| `old_disks_one*` | One failed call skipped the last reads, as the last reviewer saw. | They are always made. |

These stay weaker than their rows. `odds` has no hostile worker. `in_a_bucket_*` sees no deletion. `move` never cuts the nodes apart while both machines are on (storage-10).
`accounts` has no cheat. `crash_in_disputes` records how many disputes were open, and no rule asks for 6,000. `half_cut_*`, `all_disks_old_*`, `meddling` and `readme` needed no change of their own.

## What changed in the rules

- **B14 and D27** now judge every job that a batch was built on. `results --out` and `submit --out` count as all-clears too. B2 and D5 no longer skip chained jobs.
- **B4** excused every unresolved job that had a parent, a dishonest voucher, or any cancel in its batch. Its reason must now fit.
- **B13** excused any death by SIGKILL or SIGTERM, which is how a lack of memory ends a node. It no longer does.
- **D10, D15, D22, D26 and D64** had no rule of their own in `rules.py`, and now have. The three controls that D6 and D15 name were not in the whole pass, and now are.
- `rules.py` counts the wrong outputs that break B7.
- **B3 has one new exception,** for the new `revoked_invitation` alone: a worker whose token the scenario revoked may be `barred` for that reason.

## The new scenarios

`hosts.py` has six, for the rows that were never checked. `relapses.py` has 14, for the requests and faults behind fixed bugs. These mistakes were mended after a first run:

- `unlike_hosts` left it to the scheduler which host ran what, and one got nothing. Each now has its own turn.
- `forgotten_alarm` expected status 0 of `alarms`, which fails if there is one.
- `revoked_invitation` expected status 2 of the revoked worker, which exits 1, and took its state for blame.
- The control in `conviction` kept the new machine's confessions under the old name.
- The spoilt night of `chain_in_doubt_*` had only one wrong output, and now has twice as many jobs.

Nobody but their author has reviewed these changes to the kit.
