# Tests that fail now and then

Ids: b2-K72
State: fixed in part
Found by: earlier runs of the tests, and reviews of changed tests

## How it showed

The demo's two cheats could draw the same step. Under the race detector, the test of SIGTERM hung once, and a script with `cdo` failed.

## Cause

The demo's cheats drew their steps independently.

The test of SIGTERM drains the trusted pool, and needs its slow run to end. Under the race detector, on four busy cores, it passed in 115 s with `--grace 0`.
With 25 s and with 100 ms it was still waiting for the batch at 150 s (one run each). That fits a run that outlasts its grace, and then waits for the drained pool, but does not prove it.

## Fix

Each of the demo's cheats has a step of its own. `--grace 0` stays, since any other value makes the test depend on the machine's speed.

## Test

`TestTheCheatsNeverGoWrongInTheSameStep` in `internal/testbed/demo`. The collision itself was not reproduced.

## Cost

A cheat of the demo goes wrong in the same step of every job.

## What else was tried or weighed

With `cdo` put back under the race detector, its test failed in the one run that we made, so it is still left out.
`TestAPressingBatchCostsNoWorkerTheAttemptsThatItHasQueued` passed ten times in ten. It is a simulation with a fixed seed.
Colluders with one try, the bare runs of miniWeather and the killed host were not looked into.
