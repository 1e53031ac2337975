# The promises, on fb793558

An independent check of what has changed since 7e138947. It had an hour on three cores that CI shared, at a load of 40 to 330 on 32. This is a part of the kit, and not a whole run.
**Nothing confirmed was lost, no wrong output was accepted beside an honest worker, and no honest worker was blamed.**
Colluders had 24 wrong outputs accepted, and each got its alarm. One run that was given back is not explained.

81 scenarios finished, with 4,995 jobs, 26,807 calls, 734 faults and 394 verdicts of a fault. 71 held, 8 broke only what `expected.toml` lists, and 2 broke something else.

| build | seeds | held | broke only as expected | broke otherwise |
| --- | --- | --- | --- | --- |
| merges of the changes, before they landed | 51137, 62219, 70423 | 34 | `storm`, `doubts`, `stalling_mute`, `uneven_fleet_colluders`, `false_prefix_checked_ocean`, `made_up_state_audited_ocean` | |
| 5206ce08 | 83791, 83792 | 6, one of them only after D64's rule was mended | | |
| e757baa5 | 19403 | 19, with `restore` and `parties` | `colluders`, `early_alarm_new` | `set_aside_calm`, `steering` |
| 537188e3, with one longer message | 27701 to 27703 | `set_aside_calm`, three times | | |
| **fb793558** | 36587 | all 9: `storm`, `commands`, `late_paused`, `uneven_fleet_colluders`, `set_aside_harmed`, `generated_code`, `sent_from_trace`, `one_side_calm`, `quicker_holder_calm` | | |

## What is newly promised, and what was seen

The rows are D216 to D230 of [the list](../../check/PROMISES.md), and the 19 probes are in [`check/pressures.py`](../../check/pressures.py). Play one with `check/run.sh BINARY FOLDER --seed N NAME`.

| promise | probe | seen |
| --- | --- | --- |
| A run that is set aside goes on, within `--memory` (D216, D217). | `set_aside_*` | 27 runs were set aside. Their results were right, also after a snapshot rotted or was cut short, or the worker or the leader was killed. No worker was seen over its limit. One run was given back: see below. |
| A damaged trace sends no wrong output (D218). | `sent_from_trace` | Held three times. In mid-upload the trace rotted, was cut short or deleted, or its worker was killed. Both holders' traces rotted too. |
| The quicker holder delivers (D219). | `quicker_holder_*` | The thin link carried 0.4 MB for 19 MB of outputs. It held too when the quick holder cheated, withheld, or was killed with the nodes. |
| One side of a dispute uploads (D220). | `one_side_*` | The thin side sent 0.15 to 0.8 MB in place of 4.7. When the nodes' copies rotted or were deleted, the liar was still named, and the honest side had no suspicion. |
| Generated code gives the native result (D221). | `generated_code` | Held three times, through 123 faults, also in legs. Each of 12 verdicts named the confessed step. |
| Every worker that was granted a job is heard (D222, D230). | `uneven_fleet_*` | Held, with lengths that were declared far too long or short, and machines that kept leaving. |
| An offer binds nobody (D228). | `offers` | All jobs ended, after the worker with an offer was wiped, frozen or restarted, or the leader died. |
| `exec` and `submit --out` wait through a pause (D223). | `waits_through_pause` | Held, also through 70 s with no node. A cancel gave 3. |
| A node that waits to upgrade names the others (D224). | `waits_to_upgrade_88c8937c` | Held. The release still opened that node's disk, and a `submit --out` that began meanwhile exited 0. |

## What broke

| scenario | break | cause, as far as it was seen |
| --- | --- | --- |
| `set_aside_calm` | An honest worker gave a run back, with no fault staged: "its process ended (signal: killed)". The job was run again, and is right. | **Not explained.** It came as three runs outgrew the worker's memory. But a node's child ended in the same way 96 ms later, so a signal from outside is the likeliest cause, on a shared machine whose process ids wrap in seconds. The kernel killed nothing for memory. 72 more jobs did not show it, which proves little. `postMortem` in `sandbox/child.go` drops the wire's own error, so a failed read would look the same. |
| `steering` | `logs` marked an ended job's true line as `[unverified]`, and said that its result was recalled. | The product has done that since 0347e315, and it errs on the safe side. But `watching.md` does not mention it, so the rule does not allow it. Both are unchanged. |

## Faults of the kit

- **D89's rule** took a root that a finish had lent for the liar's own. It now counts only a run's own root. The first mend compared a truth value with a root, and so checked nothing.
  `spoil.py` and a second reader each showed that, before it landed. A new spoilt record makes that half fail.
- **D64's rule** took a finisher for a worker that was not heard, if a third run came after it. A finish has no root of its own. The rule now leaves out only a finish that gave a run its root. A second reader checked that.
- `expected.toml` now lists the known silence of a step function's liars for `early_alarm_*`, `new_views` and `uneven_fleet_colluders`.
- `doctor.py` missed "a verdict vanishes" in `colluders`. It removes the first verdict of the last answer, and no earlier call had shown that one. This is not mended.
- Six more runs could not tell. Five had faults of the new probes, which were then mended: a model over its own limit (twice), a fleet with only one honest party, a mixed cluster that was expected to serve,
  and inputs that were told by an exact size. One was played on a build that set nothing aside.

## Not reached

- Who may be offered a check (D229), dates after 2262, and revocations after `--lost` (D226, D227).
- numba, Julia and the like: the probe's generator is a small C program. A snapshot that is deleted, or a worker that is frozen, while a run is set aside.
- Ranks, most of legs and transfers, old disks, `crash_in_disputes`, an upgrade with open jobs, and a real power cut.
