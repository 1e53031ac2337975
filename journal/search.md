# Trying every order of moves

## The problem

The ledger's rules for one job now cover disputes, witnesses, spares and recalls, and each can interrupt the others. The matrix of cheats and the simulator draw
their orders at random. A bug that needs ten moves in one order can hide from both for a long time.

## The options

| option | |
| --- | --- |
| A model in TLA+ or a like language | It checks a description of the rules. The bugs that we have had were in the gap between the description and the code. |
| **A depth-first search over the real `Apply`** | Chosen. The ledger is a pure function of a store and a command, so a position is a copy of a small map. |

The search is `search_test.go` in `internal/protocol/ledger`. Each move loads the ledger from its store, as after a restart. Findings come from the real prover and referee.

| | |
| --- | --- |
| traces | the true one, two lies at one step, and a drift. All the wrong ones would pass the checks before acceptance. |
| grants | to a new owner, to another worker of an earlier owner or to the referee; as an ordinary attempt or as a spare for any running one |
| a running attempt | commits, times out, or says that the program fails |
| an attempt that is asked | answers, is late, falls silent, signs a bad proof, evades the last round, or fails the sampled check |
| from outside | the first owner is exposed on another job, before this one starts or after it has closed |

After each move it checks promises 1 to 4, that no alarm is false, that no attempt loses its place, that the vouchers were paired blind, and that every lost gamble is exposed. In each
position it also checks that the job is not stuck, that no moves can go round for ever, and that logging every stale command again changes nothing.

## How far it goes

We had hoped to search four attempts with no limits. Each further attempt multiplies the positions by fifty or more, and a position takes about 0.3 ms, so that would
take days. Three things can be cut: the traces, the owners that have two attempts, and the orders within a dispute's early rounds.

| `-search` | attempts | traces | also | positions | moves |
| --- | --- | --- | --- | --- | --- |
| `quick`, in every `go test` | 2 | all | nothing cut; blind, and both at once | 10,180 | 41,344 |
| | 3 | true, one lie | distinct owners, brief disputes | 62,467 | 297,356 |
| `three`, in CI | 3 | all | distinct owners, brief disputes | 398,885 | 1,979,833 |
| | 3 | true, one lie | brief disputes, both at once | 182,131 | 937,599 |
| `four`, by hand (run on 9051bda) | 4 | true, one lie | distinct owners, brief disputes | 4,816,734 | 29,828,520 |
| | 3 | all | nothing cut | 1,300,113 | 7,068,046 |

It has one job, one leader and no messages, and it leaves out the operator's actions, the trusted share and a change of key. The simulator has those.

## What it found

On the rules as they were when it was written, nothing. On the first version of spares, it showed a way round blind pairing, which a review had
just found too. A first attempt that was late got a spare, and then committed rubbish. The second attempt was granted while the spare still ran. When the first was refuted, the
spare took its place, so two accomplices could hold both attempts at once. Now a spare vouches only if the attempt that it covers never commits (9051bda).

`TWINSTEP_THOROUGH=1 go test ./internal/testbed/sim -run Planted` lays 17 bugs over the ledger, one at a time, and the search finds all of them. The simulator's
other three planted bugs are in the messaging and the fence on leaders, which the search does not have.

One more bug went unnoticed with three attempts: taking a verdict on a holder of the accepted root for a refutation of that root. With four attempts the search finds the false alarm
that it causes, after 16 moves. That takes too long for CI, so it is not in the list. Another, letting two attempts meet again, made the positions endless and used up the machine's memory, until we checked for it by name.

## Invariants in the code

The ledger also asserts a few things after every entry (`invariants.go`), such as that no job is accepted on one owner's word. A failure stops every node at that entry, before it is
saved. That is a real risk, since an assertion that is wrong would be a way to stop the cluster. So we assert only what the search and the simulator have both tried hard to break.
