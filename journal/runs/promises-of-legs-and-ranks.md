# An independent check of legs, hints and ranks

**No wrong output was accepted with an honest worker, no honest worker got a verdict, nothing confirmed was lost, and no batch stuck.**
Five small faults were found. The naming of liars (B6, D102) still breaks where the documents say that it does.

The check added [rows D130 to D153](../../check/PROMISES.md), five rules, and 62 scenarios, of [legs](../../check/legs.py), [small batches](../../check/small.py) and [ranks](../../check/ranks.py).
Its author wrote none of the product, and read its code only for the cheats and to explain failures.
It made about 100 runs, from d7b00851 on, on eight shared cores of an overloaded machine.

## What it found

| fault | scenario | row |
| --- | --- | --- |
| A right output gets an alarm if an earlier leg was false but harmless. Here colluders stood still for 32 steps. | `forged_end_endless` | D22 |
| If a kept state is lost, `audit` exits 1 at once and asks for another audit. The first goes on, and confirms every leg. | `steered_legs` | D138 |
| The manual said that `drop` frees a run's states. They count as inputs, which stay for a day, and it now says so. | `steered_legs`, as first written | D136 |
| If every copy of a hint is lost, `backup` calls itself incomplete, though nothing needs a hint. | `hinted_jobs_lost_in_backup` | D140 |
| Once, `status` showed nothing open in a batch for 115 s, and then a replay began that named a silent liar. Its lie was in a recall. The cause is not known. | `storm_of_ranks_whole` | D102 |

## Known limits that it met

| a liar got a range of steps, and no verdict | scenarios |
| --- | --- |
| Its job is a step function's, and it is silent or has no trace left. | `false_leg_*_ocean`, `false_state_lost_ocean`, `storm_of_ranks_*` |
| The trusted witness left its question unanswered. Each time, its node had a fault within five seconds of the replay. | `small_batches_three`, `dealt_storm`, `gathered_many`, `storm_of_ranks_whole` |
| The lie was found after an upgrade. Its wrong results are blocked, and get no alarm. | `upgrade_93e004dd_killed` |

It also saw waste. A liar whose root is refuted, and who has no verdict yet, was given the same job three more times in `false_hints_lie`.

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

The odds of dealt checks, and whether any were dealt at all. Who can read a hint. A false chain of legs in a receipt that the cluster has signed, since any change to a receipt breaks its signature.
An upgrade with legs in flight. Large fleets, followers and spot notices. Power cuts, and any speed. The upgrades began from a build of 4f5eb723, which stood in for 93e004dd.
