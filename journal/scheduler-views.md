# The scheduler sees only views, and is three packages

## The problem

The scheduler read the ledger's own records, at 383 places, through pointers that changed whenever it paused. So every rule in it had to allow for a record that had moved on,
and no field of a job could change without a search of the scheduler. It also held the ledger's lock for all of its work: an earlier study found entries waiting for readers 30% of the time.
It was one type with 283 methods and 67 fields, and 148 of the 346 uses of one file by another ran against any order of layers.

## The design

- **Package `view`** turns a record into a value with named facts and the job's wants. It is the only code that reads a record for the scheduler. A job that several entries have changed is viewed once, on the leader alone.
- **A plan holds no lock.** Jobs that have not started come from a snapshot of the store.
- **Twelve places still ask the ledger** or its store, each for many answers at once. The main one is whether a draw would be held. To answer that from views would take a second copy of the rule that bounds the colluders' odds.
- **`estimate`, `patience`, `placement` and `explain`** each import only those before them. `imports_test.go` forbids them the ledger and the game, and the names of the records.
- **A job is in at most three lanes:** one for a run, one for a replay, and one while it is troubled. One function files it by its wants. Before, twelve maps had to agree.

| | before | after |
| --- | --- | --- |
| reads of a job's or an attempt's record | 383 | 0, and all in `view` |
| methods of the largest type | 283 | 135 in `placement`, 83 in `patience`, 77 in `estimate`, 29 in `explain` |
| its fields | 67 | 24, 17, 42 and 1 |
| uses against the order of layers | 148 of 346 | none between the packages |
| constants | 156 | 172 |
| lines | 6,760 | 8,330, and 840 in `view` |

So it has grown. About 500 lines are for [many batches](many-batches.md) and 450 for [alarms and totals](alarms.md), and each file now has its imports. The gain is in who may read what.

## Options

| option | |
| --- | --- |
| Views made inside `Apply` | Not built. They would be exact, but a job changes seven times, and that is the serial part of the leader. |
| A second ledger for the scheduler, with cloned records | Not built. It would end the pauses, and leave all 383 reads. |
| A lock for each question | Not built. While entries come back to back, each question would wait for one. |
| **Views made before each plan, and questions in bulk** | Chosen. |

[An earlier entry](short-holds.md) guessed that copies would cost a tenth of the leader's time. To make and take in the views costs about 40 µs for each run when nothing is in the processor's cache, which is now a quarter of the scheduler's time.

## How we knew that it still does the same

- The split into packages was made by a program, from a list of where each function belongs. 86 simulated nights gave the same tallies before and after it.
- The views alone could not be compared so, because estimates now move a few milliseconds earlier. We first listed hungry workers as they were heard from, and two tests failed by the new order of chance.
  One fails for 1 seed in 50 on the old code too, and the other for 1 night in 12. With the old order of listing, their nights took the same time as before, to 0.2 s.
- `measure/simulator.py hard --seeds 30` gave these medians, before and after: 1.96 and 2.04, 1.78 and 1.80, 2.42 and 2.41, 2.17 and 2.16, 1.65 and 1.63, and 14.7 and 14.1. Each pair is within about its error.
- Nine attacks by a tenth of the weight had ratios within 0.013 of those on 810e1c4c, with one seed each. A tenth of the lab's night had 1.015, and has 1.020. A batch on twelve equal parties took one more wave in 2 seeds of 24, and does in 4.
- The uneven nights drew their machines and batches from the simulator's own dice, as they went. So a pinned seed was another night after any change, and 4 of 150 failed against 1. They are now drawn first, and the hard ones are written out. Both schedulers fail 2 of the same 150.
- The ten nights on bad hardware each had to have a flip. A flip is a hash of the job and the machine, and with the new pairs seed 1 has none, a chance of about 1 in 3,000. The test now wants 60 in all, and its limits are as before.
  The nights have 119 flips, and had 122. Each adds 0.035 of a night, and added 0.037.
- A test of volunteers wanted 16 runs of 32 for an earlier one, beside ten new ones that are 20 times as quick. The old code gave 14 to 25 over 16 seeds, and the new 15 to 24. A new volunteer now waits a quarter of a run before it takes one, which gives 17 to 32.

## What stands in the way

`estimate` holds all the shared data, with exported fields, so the compiler does not say who writes one. `placement` still works out a party's place by visiting its workers. A view can be stale if a job's choices change with no entry that names it,
so jobs that are owed a root are viewed again every second, and jobs that stand still every 30 s.
