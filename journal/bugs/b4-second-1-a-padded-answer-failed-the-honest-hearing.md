# A padded answer failed the honest side's hearing

Ids: b4-second-1
State: fixed
Found by: an independent attempt to break [the parts](../one-state.md)

## How it showed

It has not been seen in a job. A liar could fill its answer's unsigned `excuse` up to the limit on an answer's size, name a small pack, and send none of it.
The hearing on the honest side's pack then ended in an error each time. By our reading, that side would have timed out and been suspected.

## Cause

A hearing puts the supplier's pack in both answers, and the limit counted that. The name of a pack of 2 MiB is a byte longer than that of a smaller one. `verify` puts the evidence's pack there too.

## Fix

The limit leaves the pack out. That has a limit of its own.

## Test

`TestAPaddedAnswerThatIsKeptCanBeJudgedAndVerified`, in `internal/protocol/referee`.

## Cost

An answer may be 32 KiB larger.
