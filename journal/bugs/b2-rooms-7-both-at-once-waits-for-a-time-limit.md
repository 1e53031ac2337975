# A party with no time limit and one with a limit waited for each other

Ids: b2-rooms-7
State: fixed
Found by: an independent attempt to break the scheduler's fixes, on ba50507e

## How it showed

A job of seconds was thought too long for one party. With `--both-at-once`, neither got a run.

## Cause

The party with the limit waits to see how long the other's run takes. Since the fix of K44, the other started nothing that had no checker.

## Fix

A batch may have one run under way while another party waits to see its length.

## Test

`TestAPartyStartsTheRunWhoseLengthAnotherWaitsToSee` in `internal/testbed/sim` fails without the fix. The script that first showed it passes on the real programs.

## Cost

If the run really is too long for the other party, its trace stays until a checker comes.

## What else was tried or weighed

Letting the party with the limit try at once would waste its time whenever the estimate is right. It was not built.
