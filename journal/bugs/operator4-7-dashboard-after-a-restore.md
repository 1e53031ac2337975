# After a restore, the dashboard handed over an output whose alarm its user had seen

Ids: operator4-7

State: fixed

Found by: an independent tester of the operator's tools, on 50c21cca

## How it showed

A user saw an alarm, and an earlier backup was restored. `results --out` refused. The same user's dashboard said `yes` in its report, and served the wrong output. It did so in 2 runs of 2.

## Cause

The dashboard never checked the cluster's history. It is a twin of [known-11](../../README.md#replication-and-restores).

## Fix

Each answer about batches, jobs, logs, alarms or reports is followed by that check, and so is remembered. An output or a receipt needs it too. If history was rewritten, the page says so.
A team's dashboard remembers for the user who runs it. If that user has nowhere to write, it remembers nothing, as with any command.

## Test

`check/bugs/fixed/restore-forgets-alarm-in-dashboard.sh`, the tester's script. It fails on 50c21cca.

## Cost

One more call to the cluster for each such answer, which was not measured. After a restore, a team sees no batch until the dashboard's user has run `checkpoint --accept`.

## Attempt to break it

An independent tester reran the script on ee0e61e6, which passes. On d7e9bb40 they asked for about 1,900 pages, three at a time, while batches ended and nodes were killed and paused. None was refused. Half were from a cluster of 50c21cca.
After a restore, seven kinds of page gave 409 until `checkpoint --accept`. A dashboard whose user could write nowhere went on showing them all, as "Fix" says. A team's dashboard was only read.
