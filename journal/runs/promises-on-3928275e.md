# The promises, on 3928275e

An independent check of what has changed since 810e1c4c, with the seed 90417. It had half an hour on three cores that CI shared, at a load of 70 to 370 on 32.
So runs took up to ten times their usual time. **Nothing confirmed was lost, no wrong output was accepted beside an honest worker or handed over with exit 0 after its alarm,
and no honest worker was blamed.** This is a part of the kit, and not a whole run.

## What is promised, and what was seen

The probes are in [`check/overlaps.py`](../../check/overlaps.py). Play one with `check/run.sh BINARY FOLDER --seed 90417 NAME`.

| promise | probe | seen |
| --- | --- | --- |
| A submission stores all of its jobs or none. A repeat changes nothing, and another file is refused (D28, D60). | `split_submission` | Held in 16 submissions of 20,000 jobs, whose leader was killed, paused, wiped or cut off, or all nodes killed. The same file came next, or another, or both at once. Batch numbers show that four of the last eight were discarded half logged. |
| A killed download carries on, checks each output again, shows none before the end, and syncs all (D29, D30, D170). | `early_download` | Held: 6 batches, 24 tries, 79 faults, and 36 hidden files damaged with their size and time kept. By `strace`, all was synced at exit 0. With the syncs struck from two traces, the check finds 224 and 225 items. |
| The same, beside other users of the folder (D169, D171). | `early_rivals` | Held for another batch with the same names, a twin command, deleted hidden files and a cancel, each with a new folder and an old one. |
| An output with an alarm is not handed over, and the exit is not 0 (D26, D29). | `early_alarm_*` | Held in all five. Wrong outputs lay in the hidden folder, an audit found them, and the leader died. Each command exited 3 without them. A repeat of `exec` ran them again. |
| A late root is an objection, which the referee settles (protocol.md; B2, D7, D64). | `late_objections` | Two liars came back after their jobs were accepted, while leaders died. Both results were recalled and confirmed. Liars that were frozen, and not cut off, had no root to send. |
| An open job always has a want, something under way, or a named reason (protocol.md; B4, B13). | `new_views` | Held after new leaders found 40 batches, a pause, a lost worker, a silent liar and an audit. |
| The recalls of a running batch do not wait for idle slots (recalls.md). | `recall_beside_load` | Held. The batch was whole after 86 jobs of other batches, and after 99 on 810e1c4c. |

Of the kit, these held: `doubts`, `steering`, `late_cut`, `late_paused`, `late_wiped`, `outvoted`, `bad_replay_flips`, `culprit_away`, `recalls_shown`, `workflows`, `exec_again`, `lost_check_late_ocean`,
`lost_check_election_ocean`, `lost_first_late_ocean`, `finished_crashes_ocean`, `finished_withheld_ocean`, `chain_in_doubt_kept`, `lost_output`, `lost_input`, `leavers_equal`, `partner_wiped`, `held_up_write`, `first_twenty`, `stale_leader_three`.
These broke only as `expected.toml` says: `storm`, `colluders`, `mute`, `stalling_mute`, `bad_replay_silent`, `heir_gambles_ocean`, `stopped_cancel`, `trusted`.

## What broke

| scenario | break | cause, as far as it was seen |
| --- | --- | --- |
| `commands` | `exec` had not ended after 300 s. Its five jobs were accepted, and one recall stayed open for the last 150 s. | **Not explained.** The fleet ended a job in 4 s, and the batches' recalls fell from 27 to 5 meanwhile. But `status` gave that recall no reason and no run, while later jobs ran. The disks were not kept. Played again side by side, both commits held, with only 39 jobs in place of 211, so that settles little. `recall_beside_load` does not show it. |
| `dismissed_given_back` | Its job ended 5 s after the limit of 120 s. | Slow cores. Its runs came one after another, and took 17 to 33 s each. It also waited 16 s for a drawn party. It was not played on 810e1c4c. |
| `late_root`, `false_exit` | Could not tell. | Runs outlasted the scenarios' waits. Neither could tell on 810e1c4c either. |
| `late_objections` | The rule of D89 says that an honest finish bore out a lie. | The rule is wrong here. A liar was lost before its lie, a finish gave its attempt the true root, and the liar confessed while it was cut off. The rule takes that root for the liar's own. Both outputs are right. Asking `own_root` of each run in `lies` should mend it. The rule is unchanged. |
| three `early_alarm_*`, `new_views` | A step function's liars are refuted with no verdict (B6). | The known issue of a liar that is silent or has no trace left. `expected.toml` does not yet name these probes. |

A dismissed objection leaves no mark in `twinstep job`. The job shows a confirmed recall, and the liar stays among its two owners, with the root of the finish and no verdict.

The probes had faults of their own, which were mended. The first `new_views` paused a batch that had no job left to start, and stuck there.
`split_submission` and `early_rivals` did not note the batch of a `cancel` or a `wait`. Their records were judged with that note added, and the mended two have not been played.

## Not reached

- `parties`, `restore`, and the rest of the kit: legs, ranks, transfers, upgrades, old disks, `crash_in_disputes`, and lost runs of executables.
- The raised formats. No release's data was opened.
- The timeline. Its sheets were logged through every fault, but nothing read them.
- A late true root against a faulty trusted worker, on real processes.
- A real power cut, the syncs of `exec`, and outputs of over 256 MiB.
