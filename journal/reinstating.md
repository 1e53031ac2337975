# A reinstatement says nothing for the past

## The problem

`workers reinstate` gave up a convicted worker's backlog of recalls. We had meant that for a machine that flipped one bit, whose old results could hold up a chain of nights.

[An independent check](runs/promises-of-legs-and-ranks.md) had an operator reinstate a colluder within a second of its conviction. Nine forged outputs stayed, and `wait` exited 0.
We had taken a backlog for what is left after the latest 4,096 results. But a conviction within a recall makes all of a worker's results a backlog, the latest too.

The same command had a second hole, which we found by reading. It let the worker's earlier runs end recalls again. So a forged result that the worker had confirmed, as a third colluder, stayed confirmed when the backlog came to it.

## The options

| a reinstatement | |
| --- | --- |
| spares all but the latest 256 results | A colluder puts 256 honest results after its lie. |
| spares them only with a new flag | The operator cannot tell a flipped bit from a lie, since the evidence is the same. The flag would be typed out of habit. |
| spares them, and `wait` exits 3 whenever `report` says `check-first` | The lab must then audit, which takes trusted slots where a recall takes idle ones. |
| **spares nothing after a fault** | Chosen. The machine works again, and its past is checked as if it had not been reinstated. |

Only the last was built. A worker that has only drifted can still lose its backlog, by a quarantine and a reinstatement. That now needs a clean record: no fault verdict under any of
its names, no verdict that it has escaped since it was last reinstated, and no wrong result that its owner still answers for. Otherwise a convict would need only one drift.

## What it costs

One flipped bit now always costs one more run of each result of that machine whose inputs are kept. Earlier nights' runs [take idle slots](idle-recalls.md), but a batch that is built on others is not whole until they are done.
For one machine in a thousand, thirty kept nights are 3% of a night's runs. That is worked out, and not measured.

## What is left

Colluders can feign a drift, so we later [took the drifter's way out away too](bugs/b2-known-12-reinstating-gives-up-recalls.md). And a result whose inputs were dropped cannot be run again, so there too the operator's word is the only way out.
