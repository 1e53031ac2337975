# An independent check of legs, hints and ranks

**No wrong output was accepted with an honest worker, no honest worker got a verdict, nothing confirmed was lost, and every batch ended once honest workers were there.**
Seven smaller faults were found. The naming of liars (B6, D102) still breaks where the documents say that it does.

The check added [rows D130 to D153](../../check/PROMISES.md), five rules, and 62 scenarios, of [legs](../../check/legs.py), [small batches](../../check/small.py) and [ranks](../../check/ranks.py).
Its author wrote none of the product, and read its code only for the cheats and to explain failures.
It made 134 runs with 14,993 jobs and 2,095 faults, on eight shared cores of an overloaded machine. One run had 6,000 of those jobs.
The seed was 5201, but 5202 and 5203 on 5004050d. Each new scenario was played at least once, and only a part of the older ones.

| commit | runs | jobs | faults | runs that broke a rule, or did not finish |
| --- | --- | --- | --- | --- |
| d7b00851 | 49 | 3,040 | 768 | 14 |
| 10c5a8c8 | 23 | 1,182 | 123 | 3 |
| d7413a24 | 16 | 476 | 215 | 5 |
| f39e1ead | 15 | 2,619 | 182 | 4 |
| 5004050d | 6 | 214 | 400 | 1 |
| f2f51e9e | 8 | 6,985 | 195 | 3 |
| b9dae8ee | 17 | 477 | 212 | 3: `storm`, `storm_of_legs_colluders` and `storm_of_ranks_in_legs` |

## What it found

| fault | scenario | row |
| --- | --- | --- |
| A right output gets an alarm if an earlier leg was false but harmless. Here colluders stood still for 32 steps. | `forged_end_endless` | D22 |
| If a kept state is lost, `audit` exits 1 at once and asks for another audit. The first goes on, and confirms every leg. | `steered_legs` | D138 |
| The manual said that `drop` frees a run's states. They count as inputs, which stay for a day, and it now says so. | `steered_legs`, as first written | D136 |
| If every copy of a hint is lost, `backup` calls itself incomplete, though nothing needs a hint. | `hinted_jobs_lost_in_backup` | D140 |
| Once, `status` showed nothing open in a batch for 115 s, and then a replay began that named a silent liar. Its lie was in a recall. The cause is not known. | `storm_of_ranks_whole` | D102 |
| A silent liar was convicted 29 s after the wait for the jobs was over. Its recalls were then open while the kit read, so a `receipt` exited 3, and one verdict came too late for the list. This may have the same cause. | `storm` | D102 |
| The operator reinstated a colluder within a second of its conviction, once before the upgrade and once after. That gave up the recalls of an ended batch, even of the latest 256 results. Nine outputs that two colluders had forged stayed, and `wait` exited 0, though `report` said to check them first. The manual now says so. | `upgrade_93e004dd_stopped` | D9, D75 |

None of these was mended in the code, so those scenarios can still break their rules.

## Known limits that it met

| a liar got a range of steps, and no verdict | scenarios |
| --- | --- |
| Its job is a step function's, and it is silent or has no trace left. | `false_leg_*_ocean`, `false_state_lost_ocean`, `storm_of_ranks_*`, `colluders`, `gamblers`, `storm_of_legs_colluders` |
| The trusted witness left its question unanswered. In the four runs where that was looked up, its node had a fault within five seconds of the replay. | `storm_of_legs_colluders`, `small_batches_three`, `dealt_storm`, `gathered_many`, `storm_of_ranks_whole` |
| The lie was found after an upgrade. Its wrong results are blocked, and get no alarm. | `upgrade_93e004dd_killed`, `_exposed_later` |

In `colluders`, one job waited ten minutes for other machines while two refuted colluders were the whole fleet. `check.py` counts that against promise 4.

The check also saw waste. A liar whose root is refuted, and who has no verdict yet, was given the same job three more times in `false_hints_lie`.

## Where the check was wrong

These new scenarios failed at first through their own fault. Each was corrected and played again, and the failures are in the totals.

| scenario | its mistake |
| --- | --- |
| `twenty_legs_basin` | It gave `verify` no file to check. Its control, an unchanged receipt, showed that. |
| `between_legs` | It took the line in which `logs` names its source for the program's. |
| `false_hints_lie`, `early_delivery_false` | They stopped after 45 s, with disputes still shown as open. They now wait for up to 600 s. In the first, 4f5eb723 needs over 45 s too. |
| `critical` | It did not know that a large batch begins with a random 20. The four long runs came right after those. |
| `states_are_rotten` | A run had ended before its output rotted, and only a download finds that out. |
| `gathered_many` | Its colluders lied so often that they were caught before anything was gathered. |
| `there_and_back_93e004dd` | That release's `restore` needs `--replace`. |

## What it did not reach

That `drop` frees states after a day. The odds of dealt checks, and whether any were dealt at all. Who can read a hint. A false chain of legs in a receipt that the cluster has signed, since any change to a receipt breaks its signature.
An upgrade with legs in flight. Large fleets, followers and spot notices. Power cuts, and any speed. The upgrades began from a build of 4f5eb723, which stood in for 93e004dd.
