# Downloads and receipts vouched for outputs in a convicted worker's backlog

Ids: clients3-14

State: fixed

Found by: an independent tester of the clients, on 00d50eb

## How it showed

Two colluders got three wrong outputs accepted, and then did 4,500 jobs honestly. One was convicted. `wait` exited 3 for the old batch. But `results --out`, `submit --out`, `job --out`,
a repeated `exec`, Python's `download`, `receipt` and `verify` all exited 0 on the wrong outputs.

## Cause

[The backlog](known-29-older-lies-not-recalled.md) counted as one recall more for the batch, and as none for any job. Those commands go by each job's own flag.

## Fix

While a backlog may reach a batch, each of its accepted jobs counts as recalled if the backlog's worker had an attempt at it, or if it was built on another job (`BatchRecalls.Of`).
The listing of results and the receipts both ask that one function.

## Test

`TestAResultInABacklogIsNotFinal` fails without the fix. The tester's script now passes for all seven ways.

## Cost

Those commands exit 3 for more jobs than the backlog will recall: for every job that is built on another, and for those that the backlog has passed, until it has left their batch.

## Attempt to break it

An independent tester, on f83be944, reran the script, which passes, and read every use of a job's hold: all go through the one function. No other case was run.
