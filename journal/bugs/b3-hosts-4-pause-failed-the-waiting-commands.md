# An upgrade's pause failed a lab's waiting command

Ids: b3-hosts-4
State: fixed
Found by: an independent test of upgrades, on 810e1c4c

## How it showed

The operator paused a batch for 15 s, as the first step of an upgrade. The lab's `submit --out` exited 3, and nobody saved the night's outputs.

## Cause

A wait ended at any pause. A batch did not say whether a person or its failures had paused it.

## Fix

A batch has `paused_by_hand`. The two commands that save outputs say so once, and wait on.

## Test

`TestSubmitSavesItsOutputsAfterAPause` and `TestExecRespectsAPause`, in `cmd/twinstep`. The second used to want exit 3 at the pause. It now wants that after a cancel, and still forbids a second batch.
The tester's script failed before the fix.

## Cost

A script that paused a batch in order to end its `exec` must cancel it.

## What else was tried or weighed

`wait` and the clients' waits could have changed too. Their documents promise that they return, and a script that pauses and then waits would hang.
The ledger stores only the reason's text, which is the same in every release, so the field is read from that.

An independent reading looked for a wait that never ends. A cancel, a deadline and the batch's end all clear the pause, so it found none.
