# A both-wrong job spared its third cheat

Ids: b2-known-60
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

A silent liar was refuted, and two other cheats then ended the job as both-wrong. The first got no verdict, beside an idle trusted worker.

## Cause

Only an accepted job could be audited for a witness. And a liar counted as one that could be named only while another root stood.

## Fix

A job with no accepted result stays open for a replay, with no audit. If no other root stands, it is enough that the liar has claims.

## Test

`TestASilentLiarIsNamedHoweverItsJobEnds` failed first. The script that first showed the bug passes.

## Cost

One trusted replay for each such job.

## What else was tried or weighed

See [the decision](../owed-opponents.md).

## Attempt to break it

An independent tester: The script passes. With runs of four seconds the witness is called off 64 times, and the liar is never named (b2-witnesses-1).
