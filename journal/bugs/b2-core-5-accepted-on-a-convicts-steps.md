# A wrong output was accepted on the steps of a convicted machine

Ids: b2-core-5
State: fixed
Found by: an independent test of the core protocol, on 88c8937c

## How it showed

A checker with the first machine's fault took the wrong step, and left. It was convicted elsewhere while its heir ran. The job was then accepted and never recalled.

## Cause

Acceptance tested only the heir's standing. The leaver got the job on its list only then, after its results had been recalled.

## Fix

A root vouches only while none of the machines behind it is barred ([one rule](../who-took-the-steps.md)). No heir is offered such a machine's prefix.

## Test

`TestSearchEveryMomentAtWhichAMachineIsFoundOut` in `internal/protocol/ledger` fails without the fix, in the case "a leaver is convicted". The tester's script passes.

## Cost

The heir's run is lost, and the job gets another check.

## Attempt to break it

An independent tester: Its script passes. With only two parties, a leaver was quarantined while its heir ran, once in the first run and once in the check. Each time the job got a whole new run, and ended with the right output.
