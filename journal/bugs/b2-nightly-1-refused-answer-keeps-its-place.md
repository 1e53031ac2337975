# One output that fitted no node held up other batches

Ids: b2-nightly-1
State: fixed
Found by: an independent test of drops and full disks, on f095d7c4

## How it showed

With no bucket, one job's output exceeded the nodes' free room. A later batch with outputs of a few bytes stopped at 11 to 15 of 20 jobs, beside idle slots, until the first was cancelled. 88c8937c has it too.

## Cause

A worker makes one answer about a large state at a time, and one whose upload was refused kept that place. Its own tries kept the node's outage alive, so nothing timed out and nobody else was asked.

## Fix

An answer for which the node has no room is forgotten, and goes to the back of the line, if another waits. It first keeps its place for 3 s, or for as long as it took to make.

## Test

`TestAnAnswerThatFitsNoNodeTakesTurnsWithTheOthers` fails when no answer gives way. The find's script passes.

## Cost

While the nodes are full, a worker with two such answers makes each again and again, for at most half of the time. A small answer may wait for one turn of each.

## What else was tried or weighed

- Leaving refused answers out of the count. Each keeps a pack on the disk, so a night of large outputs would pass `--disk`.
- Giving way after any failed upload. A poor link would then throw away answers that are nearly through.
- Sending only those that were never refused ahead. A small answer that met one outage would wait for ever.

## Attempt to break it

An independent tester: Four outputs that fitted no node waited on two workers. Tiny and middling batches passed them in seconds, and all four were accepted once the disk grew, with no suspicion.
