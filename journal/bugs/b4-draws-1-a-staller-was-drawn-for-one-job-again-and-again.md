# A staller was drawn for one job again and again

Ids: b4-draws-1
State: fixed
Found by: the simulator's night of faults and leavers, seed 902, on d29ec1d5

## How it showed

A job with three equal roots was still open after an hour. It needed one more check, and one party had lost four runs of it, of six minutes each. It would have ended after six timeouts. No result was wrong.

## Cause

Two parties had already given their roots, and two failed every job, so the draw could only fall on the fifth. That party had a staller, but its other machine had given one of the roots.
So it owed nothing, and its lost runs brought no trusted replay. The referee stood in for parties like that only in a recall.

## Fix

The referee also stands in for a check once the job has had two timeouts, if each party that could be drawn fails every job or has lost this one twice.

## Test

That seed fails on d29ec1d5 and passes with the fix. Any other change to the schedule plays it differently, so the case has no test of its own. The gate plays 10,000 such seeds.

## Cost

A staller can have a job replayed after two of its runs in place of six, and only where no other party can check it.

## What else was tried or weighed

- Our first form asked only whether each party had lost this job twice. The two that fail every job had never been drawn for it, so it changed nothing.
- The second asked for a draw that checked no root. The ledger refused it, the leader asked again in every plan, and the simulator stopped the night for its growing log.
