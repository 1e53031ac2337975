# Stored data outlives a change to the jail

## The problem

f12b5150 refused the node directory, the backup, the receipts and the evidence that 7d183a9 had written a day earlier. Yet an ocean job has
the same root in both. [One number](format-versions.md) covered the tree and the jail, every other format included it, and it rose four
times in that day. The jail will go on changing.

Reading the old records is easy: no stored field had changed its number. The hard part is that a new run of an old job can have another
root with nobody at fault, and every rule of the ledger takes that for a fault.

## Whose rules an old job runs under

| option | why, or why not |
| --- | --- |
| Keep every old jail in the binary | Every old result could be disputed as before. But the jail is the largest part of the code, and its old faults would stay in use. Not built. |
| Never run an old job again | A convicted worker's old results would pass for good ones. Not built. |
| Recall it to a drawn party, and compare outputs | It spares the trusted workers. But a liar in such a recall cannot be convicted, so one hostile machine could block true results for nothing. Not built. |
| **Recall it to a trusted replay, and compare outputs** | The rules that compare roots never see the job. They have three one-line hooks, and `ledger/older.go` has the rest. |

The choice was by argument. It costs trusted work: a conviction after an upgrade sends all of that worker's older results to replays. So those
wait behind other replays.

A replay with the same output is stored with the accepted root, and without its signature. That looks odd, but the report, the audit and the
invariants then need no second meaning of "confirmed". No receipt shows that attempt.

## Jobs that are open

Their traces are of no use, and one of their workers may be the only honest one. So they start again and need a trusted replay. Their attempts
move to a field that no rule reads. Marking them in place was the first plan, but every rule would have had to know of the mark.

For these two releases that holds for ocean jobs too, although their roots have not changed. A receipt would otherwise have had signatures of
two versions. From now on a new jail starts only the jobs with a native build again.

## The conversion

Each node converts its own state at its first start. Converting by a log entry was the other option. It would not help with the real
difficulty, which is entries of the old rules that have not been applied: they may have been confirmed, so they can be neither dropped nor
applied by other rules. The node refuses before it writes anything.

| three nodes under load, stopped with SIGINT | runs | runs in which a node refused |
| --- | --: | --: |
| without a pause | 4 | 2 (one node each) |
| after `pause`, or with the workers gone | 3 | 0 |

A lone node refused in all three runs without a pause. After a start of the old version and a pause it was converted. So the steps begin with a pause.

At first each node converted its disk as soon as it started. An independent check found the dead end. If one node refused, the others
had been converted already, and the [vote gate](vote-gate.md) of each version waited for the nodes of the other. The only way out was to empty disks,
and the wrong choice lost confirmed writes. The test had missed it by emptying the disk that refused. Now no node converts until every node
completes a handshake of the new version, which a node that has refused never does.

There is no cursor. Each conversion leaves a converted record as it is, and only the last update, which marks the ledger as done, may not be
repeated. A ledger of 200,000 jobs took 2.6 and 2.9 s from 7d183a9, and 1.6 and 1.9 s from f12b5150, on a busy machine, with 305 MB at most.
One test cuts the power before each write to the disk, and another ends the conversion after each update. Real nodes that were killed three
and four times in the middle of it had the same results afterwards.

Statements are written again from the records, so the ledger notes where in the log each release's statements end. That is one entry for each
upgrade. A version in each job would not do, since an old job can get a new alarm.

## What an independent attack on the plan found

| finding | what was done |
| --- | --- |
| An honest worker's old answer, taken in the new jail, "proves" a fault. | Such evidence names the release that can check it. A field that the old signature did not cover is refused. |
| Old evidence for a step function needs the same tree. | The tree has its own number, and the kept evidence of each release is checked in CI. |
| An upgrade is an amnesty for a gamble that is in dispute. | The checked worker's latest results are recalled, and its party's since that root. A root that nobody had yet contradicted does escape, and is not accepted. |
| `cancel` would make a contradicted result whole again. | Another output makes the job doubted. |
| 4,096 results that are blocked for good would stop every later recall. | They do not count toward that limit. |
| Nothing could be done about a blocked result. | `retry` takes it, and what was built on it. |
| A result that was refuted before the upgrade would lose its alarm. | It gets it if the replay does not give its output. |
| Stored admission roots would fail every worker. | Not so: those roots are only in a node's memory, and a worker with another jail cannot connect. |
| Old jobs should keep their old clock. | Not done. It would keep a part of each old jail. Such a job is blocked, and can be retried. |

## Wrong guesses

- The first version put the checked party of each open dispute in doubt. The kept cluster showed what that means when the party is honest
  and the fleet has two: its next 2,500 results could each be recalled, with no third party to clear them. Now only earlier results are recalled.
- A conversion could raise an alarm, in 1 of 4,000 random histories. It would have added to the receipt log outside any entry. The alarm now waits for a replay.
- A restored directory that no node had yet run on would have been stamped with the new format, and not converted.

## Fallbacks

The wall-clock date of a voucher is converted, and its fallback is gone, as is the command line's old file of addresses. Two stay.
A worker still asks a node for its version first, because that gives the clear refusal. The bucket still skips keys that it cannot parse,
because strangers' objects look like that too. So the objects of 7d183a9 are copied, and never deleted.

## 3160071 and 1fffd0c

Their results and outputs are converted, into files, by `twinstep salvage`. Their ledgers cannot become a running cluster's. Neither has the
parties on which every later rule rests, so no job could meet the invariant of two independent parties without an invented record.
3160071 has no receipt log, and the statements of 1fffd0c have no format. A new log would vouch for signatures that this version cannot check.
