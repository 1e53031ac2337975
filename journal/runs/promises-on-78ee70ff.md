# The last check, on 78ee70ff

**It found no lost data, no false blame, and no wrong answer outside the threat model's limits. But it is not the whole check:** `check/everything.py` did not run to its end, and only a part ran on 78ee70ff itself.

The checker wrote none of the product. 78ee70ff is the last commit that changes the product. It is e18ee3db without the early fetch of a program, which was taken out while this check ran. 536d4049 then changed one test.
The check had three or four cores of its own, beside the gate, on a host that stole up to half of the time. The whole kit needs about 13 core-hours.

## What ran on which commit

| | a0b6ae58 | e18ee3db | 78ee70ff |
| --- | --- | --- | --- |
| [Power cuts on eight machines](power-cuts.md) | held, but for a rule on `logs` | **held** | **held** |
| 6,000 disputes through a dead leader, and 6,000 through the death of every node | not run | **held:** 12,000 verdicts fit their confessions | not run here. The gate's step passed on 536d4049. |
| A night of 810e1c4c is upgraded by the manual (`by_the_book_810e1c4c`) | held | held | **held** |
| 810e1c4c is upgraded under faults, with open disputes and recalls | `_killed`: only known breaks. The other four are below. | `_killed`: only known breaks | `_one_killed` and `_exposed_later`: only known breaks. `_restored` **held.** |
| 810e1c4c's own `readme`, `workflows`, `tokens` and `exec_again`, with its Python client, against the new binary | stopped before it was judged | not run | **held** |
| The README's ensemble from the archive, a clone, and `go install` from a git URL | all three held, on a commit a little later | all three **held** | the archive and the clone **held** |
| Scenarios under load, with every kind of fault | none of the seven ended | `storm`, `restore` and `commands` held. `colluders` had the known break of B6. | `storm` **held** |
| Other scenarios and controls that ended, of 463 | 104 | 14 | 19 |
| of which held, broke only what is known, could not tell, broke something else | 85, 12, 3, 4 | 13, 1, 0, 0 | 17, 1, 1, 0 |
| their jobs, calls and faults | 3,378; 14,281; 960 | 1,543; 4,747; 320 | 1,297; 5,899; 298 |
| their seed | 61307 | 80923 | 40771 |

Those are 113 different ones. "Known" means that [`expected.toml`](../../check/expected.toml) lists the break. On the last two commits, each was a liar with no verdict, or a colluders' result from before an upgrade that is blocked with no alarm.
On a0b6ae58, six scenarios also showed the limit that two machines which drift alike can have a wrong output accepted. No log of a node or worker has a panic.

After the upgrade by the manual, all 501 commands and flags of 810e1c4c were still there. So was every field of its `--json` replies that the scenario reads, and its receipts and evidence verified. [The list](../../check/PROMISES.md) has these promises as D244 to D248.

## What is new in this release

| | on e18ee3db | on 78ee70ff |
| --- | --- | --- |
| offers | `offers` | |
| runs that are set aside | `set_aside_harmed` | `overtaking_calm` |
| retakes | `large_evidence`, and 30 among the power cuts | three in `storm` |
| states in parts | `storm_of_parts_tide`, `one_side_rot`, `_leader`, `_gone` | `amid_parts_of_nodes`, `one_side_gone` |
| early downloads | `early_download`, and the saver's power cuts | `early_download` |
| labs' shares | `shares` | |
| generated code | `generated_code`, and 164 jobs among the power cuts | |

All of these held. `offers` and `generated_code` had begun on 78ee70ff when the time ran out, as had `steering` and `hints_rotten`.

## What broke, or could not tell

For 40 minutes the run on a0b6ae58 had the lowest priority on a machine with no idle time. That was a mistake: single calls took up to 25 s.
None of these records shows a loss or a wrong output. That starvation caused them is a reading of the records, and not a proof.

| scenario | what happened | later |
| --- | --- | --- |
| `fast_clock_moved` | `results --out` had saved all five right outputs, and was killed at the kit's limit of 90 s. Why it took so long was not found. | held on 78ee70ff |
| `upgrade_810e1c4c_one_killed` | The new nodes needed over 3 s to say that they had entries to apply. The kit took that silence for success, and so left out the documented way back. | only known breaks on 78ee70ff |
| `upgrade_810e1c4c_exposed_later` | The converted nodes were still changing leaders after 120 s. | [only known breaks on 78ee70ff](#what-a-second-checker-added) |
| `upgrade_810e1c4c_restored` | A recall under the old release outlasted the kit's 240 s, before the upgrade. | held on 78ee70ff |
| `commands`, which is not counted above | `exec` was still waiting for a recall after 300 s. [An earlier check](promises-on-3928275e.md) saw the same on overloaded cores. | held on e18ee3db |
| `early_download` | A step function's liar was wiped, and got only a range. That is a known issue, which `expected.toml` lacked for this scenario. It is counted as known. | held twice |
| `offers`, `upgrade_810e1c4c_stopped` | Their situations did not come about. | `offers` held on e18ee3db |
| `late_root` | Could not tell, on 78ee70ff too. The slow worker's run outlasted the scenario's wait. Both colluders were convicted, and nothing was accepted. | |
| 810e1c4c's `exec_again` | The checker changed its cores in mid-run, and `exec` rightly refused to go on. | held on 78ee70ff |

`doctor.py` missed "a verdict vanishes" in one record of `storm`, [as before](promises-on-fb793558.md): no earlier call had shown the verdict that it removes.

## What a second checker added

A second checker played [the power cuts](power-cuts.md#on-78ee70ff) and `upgrade_810e1c4c_exposed_later` on 78ee70ff, once each. The counts above leave both out.

The upgrade had the seed with which it had stuck, 61307, and three cores beside the gate, at the usual priority. **It ran to its end in 188 s, and broke only what is known.** It had 276 jobs, 985 calls and 56 faults.
All 19 complaints are of B6, and fall under the limit for lies from before an upgrade:

- Seven lies got no verdict. Each was committed under the old release, and its dispute was abandoned.
- Twelve wrong results of the colluders, accepted by the old release, got no alarm. `wait` exited 3 for both batches, and `retry` put every wrong result right.

In the record that stuck, nodes stood aside for writes of up to 2.2 s. Here no node logged a slow write. That fits starvation, but one run on another commit does not prove it.

## Attempts to break changes before they landed

| change | result |
| --- | --- |
| A slow step goes on in translation. | Nothing. A harness entered translation at a random instruction of each timed step, about 1,600 times, and the states were the same. |
| Large stacks | **A program passed its limit on memory with one `read`, and three that ran before crashed.** All were mended before the change landed. |
| A restart takes no restore back, and the retry of a gathering job | Nothing, by reading and in three scenarios. |

No find is left open, so there is no new test of a known bug. [The tests that changed](changed-tests-after-a0b6ae58.md) have a record of their own.

## Not run

- 350 scenarios and controls, on any of these commits. They include `whole_night`, `sizes`, `crash_in_disputes`, most of legs, ranks, transfers and lost runs, and upgrades from the releases before 810e1c4c.
- `parties`, `steering` and `doubts` to their end, and `spoil.py`.
- Power cuts with a bucket, or during an upgrade.
- The rows that the list marks as not reached, such as D229, D233, D242 and D243.
