# The promises, checked on b785609

An independent checker had only the documents and the binary, and ran [the kit](../../check/README.md) against [the frozen list](../../check/PROMISES.md).
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 125. [The check before](promises-on-ace4183.md) was on ace4183.
Commits after b785609, such as 6cbce3b and af9115a, were not checked.

**Of the 89 rows, 18 are broken: 2 in the kit, and 16 more by known issues that the kit does not reach.** 66 held, 4 held as far as one machine can show, and 1 was not checked.
No break is new. No wrong result was accepted for a job that an honest worker had been given. No honest worker was blamed, no verdict named a wrong step, and no node crashed.

**"Held" means only that this kit met no counter-example,** and that the checker saw no [known issue](../../README.md#known-issues) against the row.

## Broken in the kit

| row | what the records show | known as |
| --- | --- | --- |
| B6 | 573 lies in 17 scenarios got no verdict at their step. Of those, 368 were found after acceptance, 202 had a silent liar, and 3 a liar whose disk was wiped or rolled back within 3 s of its root. | checker-1, known-27 |
| B7 | Two colluders who held both runs of a job got 90 wrong outputs accepted in 12 scenarios, with those built on them. 75 got an alarm. The other 15 are in `more_protection` and `forgotten_alarm`, where the colluders were the whole fleet, and nobody ran an audit. | the README's first limit of the promises |

## Held in the kit, and broken by a known issue

These were read in the README and in journal/bugs, and were not reproduced.

| rows | known issue | why the kit misses it |
| --- | --- | --- |
| B1, B15, B16, D1, D39 | known-44, known-26: old images of every whole machine serve the old state, and confirm writes. | `all_disks_old_*` now pass, but roll back the disks and not the notes. |
| B2 | known-19: two honest machines that drift alike have a wrong output accepted. It is against B7 and D1 too. | No drift begins in mid-run. |
| B3 | break-steps-4, break-labs-2: a hostile program gets honest owners suspended, with no verdict. The README also admits that one can get a worker blamed. | It has no such program. |
| B4 | break-ledger3-3: a job ends unresolved beside honest workers. leads-2: batches wait for full disks. | It has no step function of its own, and strands no trace on a small disk. |
| B11 | known-20: an honest drifter's owner is suspended. protocol-6: an honest drift puts its party in doubt. | As B2. |
| D11 | known-27: a machine that is away for over 15 minutes gets no verdict. | Its culprit is away for 45 s. |
| D20 | promises-1: one worker that vanishes ends a job that no trusted worker can run. | Trusted workers can run its stalled jobs. |
| D22 | known-34: an alarm can be false. | It stages no such three cheats. |
| D31 | times-2, break-client3-3, break-client3-4, jail-4, break-jail-2, break-jail3-3, break-jail2-5, clients2-9, known-7, known-18: an output can differ from a native run's. | It has only small C programs. |
| D34 | clients-15: a lost directory comes back only from a copy with the same times. | It gives no copy with other times. |
| D54 | known-37: colluders who are never found out are paid for a false length. | `accounts` has no cheat. |
| D55 | known-11: a revoked token works again if every machine is lost. break-steps-4: one lab's token has owners suspended in the others. | `revoked_and_restored_elsewhere` now passes, but the nodes keep their notes. |

## The other rows

| rows | result |
| --- | --- |
| D69 | **Not checked.** In `forgotten_alarm` the referee convicted the colluders before their batch had ended, so its situation did not come about. It was not played again. It passed in the developer's pass below. |
| B18 | **In part.** 40,000 runs of 200,000 steps were all right, on 1,000 workers, with four cheats, 130 verdicts and a killed leader. The grid was 2 x 2, and 996 workers shared four processes. |
| B20 | **In part.** The binary's build record says Go, with no cgo. The source was not read. |
| D59 | **In part.** One root under other cores, limits, address layouts and kernel names. The jail ran on one real processor only (known-35). |
| D63 | **In part.** 40,000 outputs of 3 KB took 168 MB on a node and **183 MB in a backup, where 160 MB is still stated**. The scenario allows a quarter more. A node used 305 to 418 MB of memory. No speed was measured. |
| D53 | Held for this build, in [a mended scenario](#two-scenarios-had-to-be-mended). It refuses the directory, backup and workers of 7d183a9, and changes no file. **7d183a9 itself still rewrites this build's directory** before it refuses it (checker2-1), and this build then served everything. |
| B9 | Held, with 5,973 disputes open at the first crash, where the row says 6,000. |
| D3 | Held: a pair with a fifth of the weight won 155 of 714 draws. No worker was hostile. The bound is by weight, so known-23 is not against it. |
| D4, D52, D56, D57, D58 | Held, within the same limits as [before](promises-on-ace4183.md#each-row). |
| B5, B8, B10, B12 to B14, B17, B19 | Held |
| D2, D5 to D10, D12 to D19, D21, D23 to D30, D32, D33, D35 to D38, D40 to D51, D60 to D62, D64 to D68 | Held |

Power cuts, jumping clocks and slow disks were not tried.

## The runs

Every run is listed, and all had the seed 73003.

| scenarios | jobs | calls | faults | |
| --- | --- | --- | --- | --- |
| **all 110, and five controls, twelve at a time** | **17,591** | **53,178** | **2,613** | Exit 1, for the rules of B6 alone. `forgotten_alarm` could not tell. There were 6,756 fault verdicts. |
| `very_long_*`, beside that pass, in case it ran out of time | 12 | 40 | 2 | Every rule held. |
| `sizes`, `whole_night` | 80,000 | 253 | 1 | Every rule held. |
| `other_version_*`, as they are | 0 | 1,022 | 2 | Both stuck before their first job. |
| `other_version_*`, mended | 26 | 82 | 8 | `older` held. `newer` broke D53, through 7d183a9. |

Of the whole pass's faults, 1,617 were rotten or shortened files. The rest were 293 kills, 195 pauses, 142 wiped disks, 135 cuts, 103 old disks and 128 others.

Flaws were planted in the records, to show that the rules can fail. `rules.py` noticed all 46. `check.py` noticed all 51 that could be planted, and no record had room for two more.

Earlier, a developer made a whole pass on 59d899d, with the seed 73002 and 20,618 jobs. It broke only the rules of B6 and one more, that of a batch's receipt in `parties`, which became
[checker2-2](../bugs/checker2-2-every-party-vouched.md). That rule held here, but the timing does not repeat, so this says little about the fix.

## Two scenarios had to be mended

`other_version_older` and `other_version_newer` failed as they stood, through no fault of the system. In the first, the older build refuses the configuration's new field `found_by`.
In the second, the node rightly waits, since the scenario empties its disk and leaves its note.

The checker played a copy that removes the note of the kit's own first start, and gives the older build a configuration without that field. No expectation, time or job was changed.
A developer who did not write that copy read it: it changes only the set-up, and both expectations are as they were. It is now the kit's.

## What changed in the kit

Two commits have changed its Python since the last check. **Neither weakens a rule,** and no row of the list has changed. The scripts in check/bugs were not reviewed.

- a6f9021 is stricter twice. B3 excuses a `revoked` worker only after the scenario has revoked it. B4 no longer takes a failure with no vouchers for one of colluders. Each has a new planted flaw, which was noticed.
- e68189e moves the node's notes aside for one start in `empty_disk_and_bucket_one`. The node then still serves from an empty disk beside the bucket, which is the case to be shown. Its expectation and times are the same.
