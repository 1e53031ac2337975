# A step function's `twinstep_error` got honest workers convicted

Ids: break-jail2-1
State: fixed
Found by: an independent tester of the jail

## How it showed

A step function failed on purpose. Its `twinstep_error` then drew a number by a hidden `rdrand`, and changed an earlier fingerprint of the batch. Three of four honest workers
and the node's own pool were barred within 2 s.

## Cause

A twin of [jail-10](jail-10-hidden-instruction.md). That function runs while the batch's marks are still in the process. The checking translation did stop it, but any error of
that call was dropped, since it only gives a message. So the worker's checked run seemed clean.

## Fix

If that call is stopped for a cause that may not come again, the cause comes out (`abi.why`). A batch's marks are used only after the call.

## Test

`TestAHostileErrorFunctionGetsNoHonestWorkerConvicted`. Without the fix: `the worker is convicted`. The tester's script prints `nobody was blamed`.

## Cost

A `twinstep_error` that runs out of time now counts like a step that does.

## Attempt to break it

An independent tester, on 72b7f031, reran the script, which passes, and read the change. It found no other way through `twinstep_error`. But a checked run that crashes or leaves the
translation also seems clean. That found [break-steps-1](break-steps-1-jump-of-15-bytes.md), [2](break-steps-2-alignment-check.md) and [3](break-steps-3-iret.md). Its [notes](../runs/tester-break-steps.md) have the rest.
