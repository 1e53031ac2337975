# The record holds reasons, and not flags

**The problem.** [Only the game writes a job](one-writer.md), but its record still had 22 booleans, through which the rules talked to each other.
Many combinations meant nothing, and some meant something by accident: `AuditUnasked` stayed set after its audit, and decided whether a later doubt forgot a search.
A search for a liar's opponent was stored in two ways, and ended by two rules. `status` could say only that "only a trusted replay can decide it".

## What was built

| today | in place of | |
| --- | --- | --- |
| `review` | `doubted`, `audited`, `audit_unasked`, `wants_opponent`, `output_wanted` | The set of reasons to run the job again. One function changes it. A search is one reason, whether or not the job is recalled. |
| `since` | `attempts_before_recall`, `draws_before_recall`, `opponent_from`, `yields` | The latest reason, and where the job stood then. A recall yields, or a search has been made, just if that is the latest reason. |
| `replay` | `needs_replay`, `all_marked`, `stood_in` | One of seven reasons for a trusted replay. `status` and `job` print it. |
| `obstacle` | `given_up`, `unrepeated`, `inputs_gone`, `start_older` | What keeps a job from its runs. The list of pending recalls has the same field. |
| `inputs` | `pruned`, `borrows_inputs` | Three states. |
| `astray_from` | `astray` too | |
| an attempt's `output` | `same_output`, `other_output` | Three states. |

One `settleSearch` ends both kinds of search, and one rule each says when an unasked replay is dropped and when a recall may yet end, however the job is judged.

**One conversion** serves all six releases. The old fields are in `earlier.proto`, which only `MergeFlags` reads. They arrive as a record's unknown fields, and it removes them, so a crash may repeat it.
Commands have not changed, so log entries that are still to be applied need nothing.

## What we did not merge

| proposal | why not |
| --- | --- |
| Store the phase. | It would add a field and remove none. `result` and `recall` are public and must stay, and they already fix the phase. A stored copy could only disagree with them. |
| One attempt since which everything counts, with `astray_from`. | That one says whose word is believed, and the other what counts toward limits. An audit moves the second. If it moved the first, it would void a sound replay. |
| One rule for `unsupported`. | By its root, a refuted result gets an alarm at any block. By its output it must not, since it may only be waiting for its start or an input. An alarm is for good. |
| An attempt's other 17 booleans as states. | They are facts that overlap. A late run can be silent, exposed and released at once, and rules ask about each. `StateOf` already gives the state. |
| Put the leftover booleans in the set of reasons. | That would lower the count and change nothing. |

## How we know what changed

We played recorded histories on the old ledger and the new, converted the old one's records after each entry, and compared them field by field.
A history stops at its first difference. The latest reason is new, so it was compared only during a search. Otherwise it shows in later entries. The tool is in commit 986ac88e.

| histories | how many | entries that were equal | histories that differ |
| --- | --- | --- | --- |
| the ledger's tests | 13,060 | 818,423 | 2 |
| simulated nights | 717 | 98,751 | 1 |
| random entries, with upgrades, drops and late roots | 9,750 | 2,603,962 | 13 |

All 16 are in the search for an opponent, and follow from having one rule for it. We read five of them in full, and sorted the others by the fields that differ.

| histories | on purpose |
| --- | --- |
| 10 | A search on an accepted job ends as that on any other job does: at its first trusted root, or as soon as the liar needs no opponent. Before, the replay ran to its end. |
| 4 | If an input is lost meanwhile, the search is put off. Before, it was over for good, and the liar was never named. |
| 2 | Any new reason forgets the last search. So one more may follow, within the same limit of four. And an audit may be answered by a replay from before that search. |

Two more differences are on purpose, and no history shows them. A recall that is judged by its output no longer waits for its 64th attempt if that is late. A recall that yields stops doing so once it has had another reason.

**A mistake that the comparison caught,** and no test did. A new reason clears the obstacle, and a search had become such a reason. So a job whose checks had been given up forgot that,
and the report would not have asked for an audit of the unchecked worker. It showed in 8 histories. `TestNoMixOfCommandsLeavesAJobStuck` now fails for it.

**An independent attempt to break it** read each old rule beside the new one: the count of searches, obstacles that hide each other, and the order of the conversions. It found no break.
It noted that a directory of an unreleased build from before this change opens, and loses its doubts. Unreleased formats have no conversion, so start such a cluster afresh.
It also upgraded a real cluster of 810e1c4c with 284 jobs, and killed it while it converted. Every rule held but those that any upgrade breaks: a lie from before it gets no verdict.

Every planted bug is still caught, by the exhaustive search or the simulator. Each release's sample opens, and finishes its work.

## The counts

| | 810e1c4c | with [one writer](one-writer.md) | now |
| --- | --- | --- | --- |
| fields of `Job`, and its booleans | 53, 23 | 53, 22 | **39, 6** |
| fields of `Attempt`, and its booleans | 69, 19 | 70, 19 | 69, 17 |
| fields of `PendingRecall`, and its booleans | | 10, 9 | 8, 6 |
| writes to a job, an attempt, a draw or a dispute | | 219 | 188, with the conversion's |
| places that write a reason for a recall: `Audited`, `Doubted` | 13, 11 | 3, 3 | 1, for all reasons |
| methods of `tx`, and of `Ledger` | 223, 84 | 126, 69 | 126, 64 |
| methods of `Turn`, and those that are events | | 143, 37 | 144, 37 |
| exported functions and methods of `game` | | 197 | 169 |
| mechanisms for a run that is lost, late or doubted | 24 | 24 | 24 |
| lines of `ledger`, and of `game` | | 5,442, 5,053 | 5,396, 5,198 |

The last column is for this change alone. It missed two of its aims. There are 99 more lines, of which the conversion has 68, and naming seven reasons and four obstacles took most of the rest.
And no mechanism has gone: the search had two forms and now has one, but it was always counted once. Each of the 24 answers a case that a promise needs, so only a change to the protocol can remove one.
