# A `wait` that spanned a restore exited 0, though the lab had seen an alarm

Ids: b2-clients-23
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The restored node's answers took 2.2 s.

## Cause

The last check of history got 2 s, and its timeout counted as a pass.

## Fix

That check gets the command's whole timeout. A command that vouches for outputs fails if it cannot be made.

## Test

`TestACommandThatVouchesFailsIfItsLastCheckOfHistoryGetsNoAnswer` in `cmd/twinstep/internal/cli` fails on 88c8937c. The script that first showed the bug passes.

## Cost

A command whose cluster goes away just at its end waits for it.

## Attempt to break it

An independent tester: Ran the first script, which passes. The stricter check did not make wait fail with no home, or with one that cannot be made.
