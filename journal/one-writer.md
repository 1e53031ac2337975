# Only the game writes a job

**The problem.** An earlier study found 24 mechanisms for a run that is lost, late or doubted, which talked to each other through the booleans of a job.
Package `game` only read that record. The ledger made 122 of the 124 writes to it, in 26 files, and any of its 224 methods could write any field. So a fix in one broke another.
The search for a liar's opponent passed for an audit, and five places had to tell the two apart. The recall of a job from before an upgrade was a second copy of the rules for a recall.

The study compared etcd's Raft, where one type changes the state, through named transitions, and hands its effects to the caller as values.

## What was built

| | |
| --- | --- |
| **`Turn`** | A game during one entry. Its exported methods are the events: `Grant`, `Commit`, `Answer`, `Doubt` and so on. A `Game` only reads. |
| **`Effect`** | All that a rule needs done outside the record: 35 small types in one file. The ledger carries them out in one `switch`. |
| **`Phase`** | Queued, Deciding, Settling, Reviewing, Blocked, Settled. The tests' auditor checks after each entry that a job is in memory just when its phase says so. |
| **`Review`** | The set of reasons for a recall: doubt, audit, the leader's own audit, an opponent, a lost output. Only `review.go` knows how the record spells those. |

The ledger keeps what spans jobs: finding the job for a command, draws, penalties, backlogs, passing alarms on, drops, and the store.
`writers_test.go` type-checks the repository, and fails for any write to a job, an attempt, a draw or a dispute outside the game. The API may trim three fields of its own copies, which it cannot store.

| choice | other option | why |
| --- | --- | --- |
| An effect is carried out at once. | Return a list, as the study sketched. | A finding against a worker recalls its results, and the job in hand may be one. The next rule reads what came of that, and the order of random draws is part of the history. A list would change behaviour, so nothing could have proved the move. |
| Events are methods. | One `Step` with a type for each event. | Events are never stored or queued, since commands are. It would be 37 more types and a second `switch`. |
| The rules for legs are the game's, which asks for a job's other legs. | The ledger walks the legs and sends events. | Each such event would have been a setter, with the rule left outside. |
| The game asks `Now` for the next verdict's and statement's numbers. | Effects return them. | An effect is then only an order. |
| A test finds the writes. | An unexported record. | The record is generated code, and the API, the report and the views read it. To hide it takes a getter for each of 122 fields. |
| Trust is an interface of 16 questions, which `trust.Fleet` answers. | The game imports `trust`. | The game stays free of workers' records. Five rules in `trust` that read only the job moved instead. |

**What was merged.** One `settleReview` ends, keeps, condemns or blocks every recall, whether it is judged by roots or by output. One `raise` gives any reason its own count of attempts, which seven places did.
A deal and a draw are noted by one rule. So are confirming a result, noting what an heir has inherited, and forgoing a check, each of which had two copies.
The search for an opponent is a reason of its own, `ForOpponent`.

**What is still a plain note.** `List` and `Mark` write links and marks that the ledger keeps inside attempts. `Cancel`, `Prune`, `PruneOutlines` and two conversions set one fact each.

## How we know that nothing changed

All of it was moved in one commit. The store was the same, byte for byte, after each of the 842,166 entries of the 13,280 [recorded histories](recorded-entries.md), at the first try.

**An independent attempt to break it** did better. A new fuzzer played nearly every command, several to an entry, with upgrades from all six releases, legs, lost blobs, drops and few parties.
Of its 7,500 histories, 3 differed. We had moved the clearing of `Unrepeated` to the end of any recall, having argued that this was the same. It was not, when an audit is cancelled. It was put back, and then all 7,500 were the same, through 1,495,366 entries.
So the recorded histories prove less than their number suggests: they never cancel the audit of an older job, and [never block a recall for want of parties](bugs/b3-reader-1-recall-stayed-blocked.md).
That fuzzer is now one of the ledger's tests, so it is recorded with the others.

All 54 planted bugs are still caught, by the exhaustive search or by the simulator. The text of 17 had to follow its rule to the game.

One difference is on purpose, and neither set of histories shows it. A silence now queues its job to be settled before it withdraws the question, and not after.
That changes an order only if the question held the last use of a blob that is also a lost output.

## The counts

| | 810e1c4c | with [wants](wants.md) | now |
| --- | --- | --- | --- |
| writes to a job: in the ledger, in the game | 122, 2 | 122, 2 | **0**, 94 |
| writes to an attempt, a draw or a dispute | | 86, 41 | **0**, 125 |
| writes of `Audited`, and their files | 13, 7 | 13, 7 | 3, 1 |
| the same for `Doubted` | 11, 6 | 11, 6 | 3, 1 |
| the same for `NeedsReplay` | 10, 8 | 10, 8 | 10, 8 |
| methods of `tx`, and of `Ledger` | 223, 84 | 224, 91 | 126, 69 |
| methods of `Turn`, and those that are events | | | 143, 37 |
| fields of `Job`, and its booleans | 53, 23 | 52, 22 | 52, 22 |
| fields of `Attempt`, and its booleans | 69, 19 | 70, 19 | 70, 19 |
| mechanisms for a run that is lost, late or doubted | 24 | 24 | 24 |
| lines of `ledger`, and of `game` | | 7,714, 1,849 | 5,442, 5,021 |

There are more lines, and not fewer. The effects and their `switch` are 290 of the 900. The gain is in who may write.

**Its cost.** None that we could measure. `BenchmarkApply` ran nine times on each side, alternately, on a busy machine. An effect that holds one pointer needs no allocation.

| for each job | 7e138947 | now |
| --- | --- | --- |
| calm: median, and range | 146 µs, 138 to 158 | 144 µs, 125 to 168 |
| disputed | 382 µs, 376 to 414 | 386 µs, 363 to 425 |
| allocations: calm, disputed | 451, 1,068 | 450, 1,062 |

## What stood in the way

The stored record still had the old shape, and equal bytes forbade the merges below. [The next step](the-stored-record.md) made most of them.

| today | then |
| --- | --- |
| `Doubted`, `Audited`, `AuditUnasked` | Store the `Review`. Only the functions from `checksOf` to `lastForOpponent` change, and two readers, in the API's audit and in the report. |
| `AuditUnasked` stays set when its reason is answered, and a later doubt then forgets the search. | Decide whether that is wanted. It is why there are both `answerReasons` and `dropReplay`. |
| A search has two forms: `ForOpponent`, and `WantsOpponent` for a job with no result to recall. | One reason, if a review need not be a recall. `settleSearch` and `reviewSearch` then merge. |
| `AttemptsBeforeRecall`, `DrawsBeforeRecall`, `OpponentFrom`, `AstrayFrom` | One attempt, since which the review counts. |
| `NeedsReplay`, `AllMarked`, `StoodIn` | A reason for the replay, which `status` could print. |
| The phase is derived, and Blocked may be open or not. | Store it. |
| `mayYetEnd` and `unsupported` have a branch for each way of judging, and `settleByOutput` skips the credit and the findings of a job that is settled. | Try one rule for each. They differ for answers that are late. |
| `Unrepeated`, `GivenUp`, `InputsGone` | The reason for a block. |

Package `game` is now large, and exports many rules that only it uses. `ledger/names.go` forwards some of its names, for readers that could ask the game.
