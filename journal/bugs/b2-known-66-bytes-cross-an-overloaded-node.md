# 28% of the bytes crossed a node, though it had a bucket

Ids: b2-known-66
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

In one test on an overloaded machine. The promise is under 2%.

## Cause

Not known. By reading, a process leaves the bucket alone for a while after one failure, which could explain it.

## Fix

None. Calls to a bucket now end only when no bytes move, but the share has not been measured again under that load.

## Test

None.

## Cost

None.

## What else was tried or weighed

Nothing.
