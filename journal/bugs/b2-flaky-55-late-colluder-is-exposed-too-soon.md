# A test of alarms waited for ever if one of its colluders was late

Ids: b2-flaky-55
State: fixed
Found by: repeated runs of the Python client's tests on an overloaded machine

## How it showed

In one run of two, `test_an_output_with_an_alarm_is_handed_over_only_on_request` was still waiting for its batch after 13 minutes.

## Cause

The test needs two colluders' wrong output to be accepted. The second took 5.5 s for a run that had taken the first 0.8 s, so a trusted replay took its place, and both were rightly convicted.
The test had drained the only other workers, so no second party was left to confirm the replay.

## Fix

The test drains the nodes' own workers until the batch has ended, and reinstates them for the audit. A late colluder then makes its run again.
The dashboard's test of alarms has the same set-up, and does the same. It was not seen to fail.

## Test

The test itself. With the second colluder frozen for 25 s, it had not ended after 75 s before the change, and passed twice in two runs after it.

## Cost

None.

## What else was tried or weighed

A shorter job would not do, since a starved worker can be late with any.
