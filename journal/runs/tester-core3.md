# A third independent test of the core, and the promises checked again

The core is the nodes and their replication, the ledger, scheduling, disputes, recalls, audits and workers. The tester wrote none of the code.
Every node and worker was a process of its own, on one machine whose 32 cores had a load of up to 340.

## The check of the promises

The kit in `check/` was used as it stood.

| commit | seed | scenarios | jobs | calls | faults |
| --- | --- | --- | --- | --- | --- |
| 00d50ebd | 91331 | all 110, and five controls | 16,786 | 53,235 | 2,870 |
| c96d8c91 | 91332 | `readme`, `colluders`, `doubts` | 1,062 | 3,087 | 36 |
| 74abf008 | 91333 | `lost_input` and its control, `workflows` | 98 | 357 | 13 |

No wrong result was accepted for a job that an honest worker had been given. No honest worker was blamed, no verdict named a wrong step, and no node crashed.
`spoil.py` was not run. The four scenarios that must be named (`whole_night`, `sizes` and the two with another version) were not played.

| rows | result |
| --- | --- |
| B6 | **Broken** in the kit. Silent liars, and lies that are found in or by a recall, got no verdict at their step (known-27, checker-1). Nor did five lies in scenarios that wipe or damage workers' disks. |
| B7 | **Broken**, as promise 2 allows. Colluders had 90 wrong outputs accepted in the first pass. |
| B14, D27 | Held in the kit. **Broken** by core3-1. |
| D9 | Held in the kit. **Broken** by core3-1, -3, -6 and -7. |
| B4 | Held in the kit. **Broken** by core3-2, -5, -7 and -8. |
| D24, D25 | Held in the kit. **Broken** by core3-5. |
| D28, D68 | Held in the kit. **Broken** by core3-2. |
| D50 | Held in the kit. **Broken** by core3-4 and -9. |
| B18, D53, D63 | Not checked. |
| all others | Held, which means only that no counter-example came up. The README's other known issues were not staged again. |

Three things failed through no fault of the system.

- The first pass used a copy of the kit outside the project, so `readme`, `workflows`, `lost_input` and its control lacked the README or the Python client. They were played again in place, on the later commits, and held.
- `written_in_go` wants a build without cgo, and the tester's had it.
- **The rule `d4_a_checker_starts_after_the_first_root` is too narrow,** and failed once, in `gamblers`. It takes no run to be late within 3 s. But near a batch's end a run is late as soon as its worker has gone, and that one's had just been
  stopped by a fault. The record has it as late. The rule can therefore fail now and then on a sound system.

## The finds

Each was shown on unchanged programs, at least twice, and its script passes without the trigger.

| id | class | what happens | found on | at the last look |
| --- | --- | --- | --- | --- |
| core3-1 | WRONG | A liar is refuted while its machine is off. Only its latest 256 results are recalled for the next 15 minutes, so `wait` exits 0 and `report` says `yes` about its older wrong outputs. | 00d50ebd | passes on c96d8c91 |
| core3-6 | WRONG | Once an owner is suspended, a refuted result of another of its machines recalls nothing. That machine's older lies get no alarm, and `wait` exits 0. | 00d50ebd | **shows** on 74abf008 |
| core3-2 | PROMISE | An interrupted submission decides the options of the next. A `submit` that is refused makes the batch, and an abandoned `--deadline` ends all its jobs. | 00d50ebd | passes on 74abf008 |
| core3-3 | PROMISE | Blocked recalls stay blocked when an audit proves their vouchers wrong, until some unrelated change to the fleet. | 00d50ebd | passes on c96d8c91 |
| core3-4 | PROMISE | A convicted key works on under a name that it had before. | 00d50ebd | passes on c96d8c91 |
| core3-9 | PROMISE | The same, for an owner that it had before. The fix of core3-4 leaves it. | c96d8c91 | **shows** on 74abf008 |
| core3-5 | HANG | An audit never ends if its job inherits an alarm and its own replay differs. `wait` hangs, and `retry` is refused. | 00d50ebd | passes on c96d8c91 |
| core3-7 | HANG | An audit of over 4,096 jobs keeps a convict's backlog from being recalled. | 00d50ebd | passes on 74abf008 |
| core3-8 | HANG | A paused batch does the same to a machine that is convicted in a recall. | 00d50ebd | passes on 74abf008 |

## What else was tried

- **21 episodes of 70 s with a random fleet, lab and operator, and a checker of the tester's own** (17 on 00d50ebd, four on c96d8c91; 3,346 jobs, 12,027 calls, 466 faults; 1, 3 and 5 nodes).
  They had colluders, chains, deadlines, pauses, cancels, drops, audits, deleted outputs, moved owners, trusted and quarantined workers, and SIGTERM. No result changed, no honest worker was blamed, no process crashed, and every batch ended.
  Colluders had one wrong output and seven false failures accepted, and each got an alarm. So the episodes say little about recalls of wrong results. The last was cut short by the tester's own mistake.
- Alarms on jobs that had not started, followed by `cancel`, `receipt`, `verify` and `retry`. All was sound, but that `report` calls those jobs "accepted outputs".
- By reading, a batch whose first three jobs have lost their input should never be timed, so that a dead worker's runs never time out. Four tries on 74abf008 did not show it, and why not was not found out.
- **Read:** the ledger, roster, scheduler, referee, API, report, worker, both sides of the conversation, the replica and the blob store. So were the ledger's changes up to c96d8c91.

## Leads that there was no time for

All are from reading, and none was run.

- A job whose input is lost, and which is then cancelled or passes its deadline, closes without the check that was drawn (`stillChecked`). A lost gamble is then never exposed, and `report` does not count it as unchecked.
- A recall that was given up for want of a trusted worker (`GivenUp`) does not open again when one returns. It takes an hour to stage.
- A drop frees inputs after a day even if a backlog has yet to reach that batch (`beyondRecall`).
- An exposed worker's runs that are accepted just after its exposure are in no backlog, if it was only the checker and has under 256 results.
- Since c96d8c91, any error in an admission test, such as a full disk, marks a worker for good (`HasFailed`). If that hits most of the fleet, nearly every job of that program needs a trusted replay, and no command undoes it.
- Questions take the room of an order before new runs do, and that room is counted in bytes. With large inline inputs and many disputes, an honest worker's runs may time out unsent.
- An audit of a result whose trace was wrong and whose output was right never counts as replayed, if a party and not the replay delivered that output.
- Not tried: jumps of the clock, power cuts, slow disks, and a night at full size.
