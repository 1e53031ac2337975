# Members that seed themselves from the clock gave copies, after a crash during `submit`

Ids: b2-record-2
State: fixed
Found by: an independent check of a record of calls under load and faults, on 88c8937c

## How it showed

The node died while it logged a submission of several entries, and the same `submit` carried on. It exited 0, but 13 to 16 pairs of 500 members had the same clock, and so the same output.

## Cause

A member's clock starts at the batch's second plus an offset of its own. Each try chose a second, and could complete what an earlier try had begun. So one batch had two seconds, and the sums collided.

## Fix

The batch's record has its second. A try with a later second begins the batch again. A try with an earlier one may complete it, and the ledger gives its jobs the batch's second.
After each entry, a try reads how far the ledger is, and goes on from there.

## Test

`TestAllJobsOfABatchCountFromOneSecondHoweverManyTriesLoggedThem` in `internal/coordinator/api` failed first in all three of its cases. The script that showed the bug passes.

## Cost

A field in the batch's record, and state version 22. A try no longer proposes entries that the ledger has already.

## What else was tried or weighed

Neither of these was built.

- **Keep the first try's second.** A script may write its inputs again before it repeats the command. They would then be newer than all that the job writes, which misleads `make` and `-nt`.
- **Let every try begin again.** Two live tries would discard each other's jobs for ever. So the earlier try joins the later one.

## Attempt to break it

An independent tester: The original script passes. Five submissions of one batch of 60,000 jobs, begun 0.7 s apart on three nodes, all succeeded and made one batch; its clocks were not inspected.
