# The dispute game

**Partly replaced.** A silent side no longer costs a trusted replay, which a cheat could order for nothing. It is [judged in its absence](absence.md).

Two roots differ. The referee must find a step that one side got wrong, by running one step, in few rounds, through lost
messages and a change of leader, and never blame an honest worker. `internal/protocol/referee/testdata/disputes.txt` shows five
disputes round by round.

## Where to look

A binary search over states assumes that traces which have parted stay apart. They do not: of 50 runs with one flipped bit,
6 rejoined (from the study before the code). So the game descends both trees to the leftmost difference.

| levels in a round | commit | rounds for 200,000 steps | logged for each side and round |
| --- | --- | --- | --- |
| 1, a leaf for each state | 0cd22f4 | 19 | 64 B |
| 6, a leaf for each state | c2fc4b9 | 4 | 2 KB |
| **5, a leaf for each stretch** | e7a0680 | 4, or 6 against forged fingerprints | 1 KB, and 3.6 KB for the marks |

Nine levels would save one more round for 14 KB a side, which is 170 MB of ledger when 6,000 disputes are open. That was
not built. See [the commitment](commitment.md) for the stretches.

## Every answer stands alone

The usual game checks each answer against the one before. Here each is the whole tree, pruned to the question, and its
signature covers the task, the root and the question. That costs a few hundred bytes, and buys:

- Any node can examine an answer, with no history. Only the comparison of two findings goes through the log.
- Evidence is one answer, whether of a bad proof or of a wrong step.
- A worker runs the referee's own check before it signs. One that lost its disk and ran the attempt again, with another
  result, says "unavailable": it cannot be led to contradict itself.

The question alone fixes an answer's shape, and one function (`fold`) both writes and checks it. So there are no positions
in an answer to lie about, and no second algorithm to disagree with the first.

## Why a ruling waits for the other side

A wrong step is a fault whatever the other side says. But it is the *first* wrong state, which is what a verdict names, only
if both stood on the same state before it. So `Examine` finds the ruling and `Compare` releases it. A bad proof names no
step, and counts at once.

## The referee is not trusted to be lucky

It repeats a step before it rules, and a stretch before it fails a check. If the two tries at a step differ, or the program
fails, the finding is "unavailable" and a trusted replay settles the job.

## Evidence

Signed messages are spelled out field by field, because protobuf promises no stable encoding and evidence must verify for
ever. The risk is a new field that nobody signs, so a test walks the schema and alters every field it finds.

Signatures cover what a file means, but not its line breaks, its spare bits of base64, or its lines for people. Rather than
make the parser strict about each, `verify` writes the file again from what it has checked and compares the two.

A cheat can add unknown protobuf fields to its answer, which no signature covers. Kept, they would be bytes of evidence that
anyone could alter; refused, they would let a cheat spoil the evidence against it. They are dropped when the file is written.

## What a cheat can still do

It can fall silent, or say "unavailable". That costs a trusted replay and earns suspicion, never a verdict.
