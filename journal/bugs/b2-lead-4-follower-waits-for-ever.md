# A follower waited for ever for a release

Ids: b2-lead-4
State: fixed
Found by: a reading of the code, on 88c8937c

## How it showed

A node that answered only pings kept the worker from trying the others.

## Cause

The request had no limit.

## Fix

It goes through `transfer.Watched`, and ends after 20 s of silence.

## Test

`TestAFollowerGivesUpOnANodeThatNeverAnswers` failed first.

## Cost

None.

## What else was tried or weighed

A limit on total time would fail on slow links.
