# The runbook said that `receipt` and `backup` work across versions

Ids: operator3-16
State: fixed in the runbook
Found by: an independent tester of the operator's procedures, on 00d50ebd

## How it showed

Both refuse a cluster whose formats differ, and so does `exec`. Nothing wrong was handed over.

## Cause

They check what they save, which needs the same formats. The runbook named only `run` and `evidence`.

## Fix

The runbook names all five. The commands are unchanged, and so is the lead that a refused `backup` leaves its pin for 15 minutes.

## Test

None in the project, since only a document changed.

## Cost

None.

## Attempt to break it

Not yet made.
