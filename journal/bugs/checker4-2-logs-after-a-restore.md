# `logs` vouched for an output after a restore had forgotten its alarm

Ids: checker4-2

State: fixed

Found by: the independent check of the promises, on 00d50eb

## How it showed

An output got an alarm, and an older backup was restored. `results` then refused, but `logs` printed the output as verified. A user who had seen the alarm only through `logs` could also save the wrong output with exit 0.

## Cause

`logs` was missing from the commands that check and remember the cluster's history. It is a twin of known-11.

## Fix

It is now one of them, and fails until the new history is accepted.

## Test

`receipts.txtar` has the case, which fails without the fix. The checker's script now passes.

## Cost

`logs` makes one or two more calls. After a restore it shows a running job's lines only once the new history is accepted.

## Attempt to break it

An independent tester, on f83be944, reran the script, which passes, and read the change. No other case was run.
