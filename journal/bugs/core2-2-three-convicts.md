# `report` said yes for a wrong output whose three workers were all convicted

Ids: core2-2, a twin of known-29

State: fixed

Found by: an independent tester of the core

## How it showed

A third colluder confirmed a wrong output, and was then convicted in another recall. `report` said `yes`, and `wait` exited 0. It showed in 3 runs of 3.

## Cause

A conviction in a recall recalled nothing. And `report` took every recall that had ended as sound, whoever had ended it.

## Fix

Such a conviction now [recalls the worker's results](known-29-older-lies-not-recalled.md), and `wait` waits for that. `report` counts a confirmation only while its worker is believed, which also covers a quarantine.

## Test

`TestAConvictionInARecallRecallsItsWorkersResults` and `TestAReportDoubtsAResultWhoseConfirmerIsNoLongerBelieved` in `internal/protocol/ledger` fail without the fix. The tester's script passes.

## Cost

That of known-29.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It was also in [the random entries](../runs/tester-break-ledger2.md).
