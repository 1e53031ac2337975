# One slow machine made the time left jump

Ids: b3-pages-1
State: fixed
Found by: an earlier study of the dashboard

## How it showed

With one slow worker, a batch had 22 minutes left, and then 8 s.

## Cause

The length of a run was a mean of the lengths of the runs under way, so one that crawled outweighed the rest.

## Fix

Speeds are averaged instead: see [the time left](../time-left.md).

## Test

`TestOneCrawlingRunBarelyMovesTheTimeLeft` had estimates 60 to 143 times too long before.
