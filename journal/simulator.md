# Testing the rules: a matrix, transcripts and a simulator

The ledger, the dispatcher and the desk ran a whole night before they had one test. A run that works says little here: the
promises are about the orders of events that a run does not happen to take, and about workers who choose the worst.

## Three instruments, one judge

`ledgertest.Auditor` holds every entry against the five promises. It shares no rule with the ledger. It reads the store,
takes each cheat's confession, and runs every accepted job itself.

| instrument | what it is good for | run it with |
| --- | --- | --- |
| the matrix | leaving nothing out, on one job | `TWINSTEP_THOROUGH=1 go test ./internal/ledger` |
| transcripts | showing a person what a rule does | `internal/ledger/testdata` |
| the simulator | what nobody thought of, across jobs, nodes and time | `go test ./internal/sim -run Night -seeds 100000` |

The matrix plays 11 kinds of worker against each other at every step of every length up to 33. It does so with traces that
rejoin and traces that do not, and with three grains, one of which makes all fingerprints collide. That takes 18
CPU-minutes, so `go test` plays a sample. **It found nothing.** With one job and no clock the rules were right, and every bug
below involves the dispatcher, time, or more attempts than a match has.

Every entry of every transcript is also applied to a ledger freshly loaded from the store, and then applied a second time.

## The simulator's shape

- **The log is a model, not Raft.** hashicorp/raft runs on goroutines and real timers, so no seed could replay it. The model
  keeps one order and nothing else: proposals are lost, logged up to 20 s late, logged twice, or logged and reported lost.
  Raft, the vote gate and the blob store have their own fault tests, and the drills cover the whole.
- **Small nights.** 1 to 3 nodes, 2 to 13 workers, up to 12 jobs, about 50 entries and 12 ms of CPU, with real signatures. A
  failure's whole story fits on a screen or two. We did not try large nights.
- **A few kinds of fault at a time.** In 3 nights of 10 nothing happens to the workers themselves, and then an honest one may
  not even be timed out. That check is stricter than any promise. It found bug 5, and is what catches one planted bug.
- **Attacks on the protocol**, beside cheating on the trace: false progress, answers that never quite arrive, and an ambush.

It copies the coordinator's wiring by hand, so a bug in that wiring is beyond it. So are blobs, audits and limits on room.

## Real bugs

"Reading" means that we suspected it first, and taught the simulator the attack or the check before fixing it.

| | bug | found by | fixed in |
| --- | --- | --- | --- |
| 1 | **A wrong result could be accepted over an honest worker who was still running.** A cheat plays the straggler, its accomplice is sent as the backup, and both commit at once. Now only one attempt of a race can commit. | reading; seed 287 | efa40f5 |
| 2 | The same, with a run left over after an owner's suspension was lifted. Now acceptance waits for every run. | 1 seed in 100,000 | 3e9ad05 |
| 3 | A root that had failed a sampled check stood again if someone committed it later. | reading | efa40f5 |
| 4 | A node whose clock was over a second behind the leader's tested its workers without end: 300,000 lines of story in one night. | reading; seed 39 | 095c38f |
| 5 | Workers of a frozen node were timed out before an idle one could have noticed. | seed 1338 | efa40f5 |
| 6 | Stallers are always idle, so they got each retry, and each timeout doubled the next without limit. | seeds 88, 158, 4773 | efa40f5, dfa074c |
| 7 | The first machine to report set the fleet's typical pace, and one that claimed speed could oust an honest run. | reading | efa40f5 |
| 8 | Refuted attempts kept two standing roots too busy ever to meet. **The fix for 3 opened the way**, by making each cheat's commitment call for another run at once. | seed 13512 | 732d534 |
| 9 | A drifter used up a job's 64 attempts, ahead of an honest machine that had timed out once. | 1 in 100,000 | 3e9ad05 |
| 10 | Stallers that claimed progress were never raced on a program not yet timed. **Also ours**, from the fix for 7. | 4 in 100,000 | 3e9ad05 |
| 11 | An answer that was always on its way was excused for 24 times a wait that the worker could inflate. | 1 in 100,000 | 3e9ad05 |

Its first run also hung on a lease renewed by going back and forth, and on an answer that was dropped and resent for ever.
Both were being fixed at that moment for other reasons (f6adb44). The seeds are those of the code at the time: any change
to the rules sends a seed down another path, which is why the fixes have tests of their own.

The first 100,000 seeds had 8 failures, where 20,000 had had none. After the fixes, **100,000 of 100,000 passed** at 3e9ad05, in
133 s on 12 cores of a busy machine: 467,000 jobs, 169,000 disputes, 145,000 verdicts and 256,000 elections.

**One of those 8 was not fixed then**; its seed merely took another path. The only honest machine of the second owner enrolled
just after a conviction there, and probation made it rest a hundred run times between jobs while stallers took them in
turn. No promise broke, but the night outlasted the 30 minutes allowed. Letting a stuck job lift probation would let
stallers lift it too. Now [a trusted machine stands in](vanished-workers.md).

## Planted bugs

`TWINSTEP_THOROUGH=1 go test ./internal/sim -run Planted -v` lays each over the source with the go command's `-overlay`, so
the real code has no switch for it. When this table was made, all were caught within the 300 seeds of an ordinary run. The test allows 1,500.

| bug | first seed | of 1,500 | caught as |
| --- | --- | --- | --- |
| accept the dispute's winner | 3 | 231 | accepted on one owner's word |
| accept over an unrefuted attempt | 98 | 10 | a wrong result accepted over an honest worker |
| skip the fence on attempts | 124 | 15 | a panic |
| skip the fence on rounds | 145 | 5 | an honest worker silenced |
| skip the fence on leaders | 10 | 70 | a deposed leader's plan carried out |
| blame on timeout | 1 | 198 | faults without verdicts |
| free a trace early, on the node | 1 | 175 | freed while its job was open |
| free a trace early, on the worker | 10 | 10 | the same |
| apply a verdict twice | 3 | 565 | judged twice |
| forget on restart that a job is open | 9 | 407 | freed while its job was open |

Two things went wrong here. Our first way of planting the second bug worked for only some orders of attempts, and 300 seeds
missed it. And with the verdict applied twice, a bad proof was disputed for ever without breaking any check, so the run hung
until the auditor learned that every dispute must put someone out of play.

A third went wrong later. The skipped fence on attempts had only ever been caught by a panic in the code for backups, and when
that code went, 1,500 seeds missed it. The auditor now holds that a commitment never changes once it is logged, which fails 211
of them. A planted bug that is caught by a panic shows a check that is missing.
