# The rules of one run are a package of their own

## The problem

At f12b5150 the ledger was one package of 42 files, and its `tx` had 156 methods. The rules that promise 2 rests on were in a dozen of those
files, between writes to the store, penalties and recalls. Ten files of the ledger and the scheduler read roots. An attempt had 13 flags,
which each rule combined by hand, and any file could set. Signed prefixes and finished runs are to come next, and would have reached all of these.

## First, a way to know that nothing has changed

`internal/testbed/ledgertest/same-history.sh` (e7a1eb9b) hashes the whole store after every entry, in 540 simulated nights of six kinds and
800 runs of random entries, and compares that with another commit. It takes about 45 s on seven cores. Those seeds reach 265 of the 270 statements of
package `game`. Two of the other five end a loop early, and three are for outlines that show no difference.

The move and each step after it gave the same 1,340 histories as the commit before. The tool's first draft printed an empty digest for one kind of night,
and so found all such nights the same.

## How the game talks to the ledger

Only the last of these was built. The others lost by argument.

| option | what decided it |
| --- | --- |
| The game plays a whole move, and returns a list of events for the ledger to act on. | Acts change what the game decides next. A verdict convicts a worker, that takes back its other runs, and whether the job is both-wrong depends on those. Ledgers would have differed, so nothing could have checked the move. |
| The game plays the move, and calls the ledger back for each act. | It keeps the order, but the game would need a callback for every penalty and recall, and so know of trust. |
| **The game answers questions about a job's record, and the ledger acts on each answer** (5348a78c). | Where one act changes the next answer, the game gives an iterator (`Pairs`, `RefutedBy`). It is handed four things: who may vouch, which parties are independent, whether the batch has draws, and outlines. |

The price is that the order of the rules is still the ledger's: `settle` and `answered`. The draw stays there too, since it needs the roster's weights.

Roots are compared only in `game/commitment.go`. The ledger reads one in one other place, to put it into a question.

## States of an attempt

We expected the 13 flags to be one state, badly written. They are not.

| flags | what they are |
| --- | --- |
| `late`, `bypassed`, `silent`, `released` | The state, together with the stored `state`, `question` and `finding`. `late` and `silent` are also history: rules and the public API read them after the run has committed or its trace has gone. |
| `exposed`, `listed`, `staked`, `excused`, `urgent` | Each notes that something has been done once. They are independent of the state, and of each other. |
| `only_overruled`, `unanswerable`, `same_output`, `other_output` | What the referee found. |

So there are nine named states, and one function for each move between them (78a13144). `StateOf` reads the state from the record. A test reads the arrows from
the comment on `State`, and takes every path of eight moves. The auditor of every simulated night checks that no attempt goes back.

We did not store the state as one number. That would remove two flags at most, since `late` and `silent` must stay. It would rewrite every job of every
earlier release at the upgrade, and the histories could not have been compared. It is worth doing when closing an attempt changes the record anyway.

## The kind of a program

`trace.Chunked` meant "has a limit on disk", and 15 packages asked it to learn whether a job is an executable. They now ask `program.KindOf` (7ef0aa5d).
The kind is still read from that limit, in that one function. A field of its own would be a second copy in every signed spec, and old specs would lack it.

## What it cost

`BenchmarkApply` applies the log of 300 jobs to a store in memory. These are seven alternating runs on two cores of a busy machine, so they show only that nothing large has changed.

| | before (7ef0aa5d) | after (8c6f0a86) |
| --- | --- | --- |
| a calm job, median and range | 127 µs (105 to 161) | 121 µs (93 to 146) |
| a disputed job | 311 µs (260 to 411) | 300 µs (258 to 336) |
| allocations for a calm job | 424 | 424 |

We had hoped that the code would not grow, and it did. These are the lines of the game, the ledger and the scheduler together.

| | lines | of them code, without imports |
| --- | --- | --- |
| before the move | 9,716 | 7,167 |
| the move | +221 | +54 |
| the states | +68 | +44 |
| three small files made one | -18 | -6 |

The rest is comments, imports and blank lines. A move deletes no rule, and only deleting rules will make this smaller. `tx` still has 152 methods, because they
are the acts. What has shrunk is what one must read to believe a result: the game is 852 lines.
