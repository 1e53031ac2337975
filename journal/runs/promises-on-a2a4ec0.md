# Upgrades, restores and drift marks, checked on a2a4ec0

This was an independent check, from the documents and the command line alone. It added the rows D71 to D88 to [the list](../../check/PROMISES.md), and their scenarios to [the kit](../../check/README.md).
Every node and worker was a process of its own, on one machine. **It covered what had changed, and not the whole kit.** For the other rows, [the check before](promises-on-7528288.md) is still the latest.

**No honest worker was blamed, and no verdict named a wrong step.** Confirmed data was lost only where every machine was empty or an old image.
"Held" means only that the kit met no counter-example.

## The runs

| build | seed | scenarios | jobs | calls | faults |
| --- | --- | --- | --- | --- | --- |
| several, from 13b4c84 to 8ec04f2, while the scenarios were written | 46001 | the new ones, and the old ones for restores, drift and other versions | | | |
| becad19 | 46002 | 49: every new one, `storm`, `restore`, `colluders`, `commands`, and 12 older ones | 7,212 | 28,872 | 789 |
| a2a4ec0, whose source differs only in one more entry in the list of releases | 46003 | 8: `storm`, `restore`, `colluders`, three upgrades, a rehearsal and an old majority | 3,475 | 11,984 | 216 |

Every rule of `check.py` held in the last two rows. `upgrade_f12b5150_restored` was stopped in the last, before its upgrade: the release had found the colluders too early.

## What was found, and mended

| what happened | now |
| --- | --- |
| If only some nodes had entries to apply, the others converted their disks and waited. No documented step brought the cluster back. | No node converts until all can. Held. |
| An old image accepted a revoked token, though the bucket listed the revocation. | A revocation stores a milestone in the bucket. Held. |
| Two drifters shared a wrong result. If the first had worked off its mark before the second got a verdict, it kept no alarm. f12b5150 gave it one. | It gets the alarm. Held. |
| After an upgrade, `job` showed the earlier attempts of an open job with no worker's name. | Held. |

## What is still so

| rows | what the runs show |
| --- | --- |
| B1, B15, B16, D79 | **Broken.** In the first day after `init`, empty machines confirm a write although the workers call within a second. That user's milestone then stops the right disks too. The threat model now says that they do not wait. |
| B1, B15, B16, D1, D39, D55 | **Broken,** on 13b4c84. With no bucket and no worker, old images served the old state and a revoked token, as [the threat model](../../docs/internals/threat-model.md) says. A bucket lacks the last 5 s of other writes, which the kit no longer stages. |
| B6, D9 | **Broken by an upgrade.** Of 128 wrong results that the releases had accepted, 78 never got an alarm. Each of those was blocked, `wait` exited 3, and `retry` put it right. But `results --out` still saves it, and exits 3. A dispute that was open gets no verdict. |
| B6 | **Broken,** as before: a lie that is found after acceptance, or whose liar is silent or rolled back, gets no verdict. |
| B2, B7 | **Broken,** as before, by colluders, and by two machines that drift alike where no delivery looks. The rules of B14, D5 and D27 complain beside it. |
| D13 | **Broken,** as before, on 684a864: an audit gave drifted outputs an alarm, and no verdict of drift. |

Three things need the operator's hand, and [upgrading.md](../../docs/upgrading.md) now says so. A second upgrade after going back to 7d183a9 needs `--lost`.
A restore of that release's backup ends every token. A node whose disk is from before the upgrade, with entries to apply, must be emptied.

Two things were seen once, and left.

- An idle node of 7d183a9 that was stopped cleanly had entries to apply. In 24 more tries, none had.
- The rule of D4 complained in an upgrade on 8ec04f2. A worker was killed as it committed, and the checker started 14 ms before its root was logged. The rule allows that for a worker that has gone, but a later note hid the sign of it. The rule was not changed.

## The new rows, on becad19

| rows | result |
| --- | --- |
| D71, D74, D75 | Held in ten upgrades, five from each release. |
| D72 | Held. The new version was killed 1,091 times in its first 3 s, and 64 times its last log line said that it was converting. Seven upgrades met a refusal first. A kill does not lose unsynced writes, so **a power cut was not reached.** |
| D73 | Held. Each of 179 interrupted jobs had a trusted replay. |
| D76, D77, D78, D80, D86, D87, D88 | Held |
| D79 | Held for old images, after a minute without nodes. Broken for empty machines, as above. |
| D81 | Held. Two drifts caused 19 replays in the next 100 jobs, and none in the 100 after. |
| D82, D83, D84 | Held. `unseen_drift_flipped` held for D83 on 684a864, and was **not reached** on becad19. |
| D85 | Held, on 684a864. |

`unseen_drift_flipped_inside` and `mid_run_drift_flipped` could not tell. No control was played. **Not reached:** the folder of `exec` across an upgrade, `salvage`, an upgrade of five nodes, and trusted workers across an upgrade or a readmission.

## The attack on paper, on real processes

| its point | result |
| --- | --- |
| An upgrade stops a cluster that was once restored. | Mended: `there_and_back_*`. |
| `--lost` stays below a fast clock. | Mended: `two_ledgers_fast_clock`. |
| A second restore revives tokens. | Not so in `lapsed_tokens`. A survivor that missed the revocation was not tried, and is a stated limit. |
| An unused restore overwrites the proof. | `taken_back_*` held, but only on the right disks. |
| The wait ends early. | Not so for old images. It is so for empty disks. |
| Blocked older results stop all recalls. | Mended. Beside 4,600 of them, a later conviction recalled all 599 of that worker's new results. This was a script, on 8ec04f2. |
| A blocked result has no way out, and admission tests fail honest workers. | Mended: D75 and D73. |
| A steady drifter washes its mark, and the look back misses. | Mended: `washed_drift`, and the third finding above. |
| Doubt expires. | `doubted_colluders` held, but 2,500 results were **not reached.** |

## Changes to the kit

- The rule of B1 judged nothing in a record with a restore. It now judges all that was shown before the backup and after the restore, where the record says when the backup began.
- `verify --file` is given `NAME=PATH`, for real and forged files alike. With only a path, it now exits 2 for the real file.
- An older build's `restore` is not given `--replace`, which it does not know.
- Two comparisons of whole lines of `results` leave out `recalled` and `lost`.
