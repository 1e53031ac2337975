# The scripts' colluders raced a deadline, and their second chance was none

Ids: b2-flaky-32
State: fixed in part
Found by: a loop of the tests under the race detector, at a load of over 200 on 20 cores

## How it showed

`TestScripts/legs_retry_chain` failed with "no batch was accepted". One run of its job took 86 s, and the job needs two.

## Cause

The test was wrong, in two ways.

- Five scripts give colluders another batch if a sample refutes them. They took a missed deadline (20 s, 1 min, 3 min) for a refutation, so a slow machine threw away each sound run.
- After a real refutation, the colluders' next result is recalled at once, and no third party is there. `submit --wait` then exits 3, so no later batch counted. In `legs.txtar` a refutation was once estimated at up to 1% of runs.

## Fix

The scripts' `accepted` waits until the job has its outcome or a refuted run. It cancels a refuted job. A later batch counts if its job is accepted, and the first must still give exit 0.
A deadline remains, against a hang.

`audit.txtar` and `recall.txtar` need a result that is not recalled, so they still fail after a refutation, which comes once in 12,500 runs.

## Test

The five scripts. In a build whose sample refutes the first batch, `legs` failed before and passes now, and `legs_retry_chain` passes too.

## Cost

None.

## What else was tried or weighed

The first form kept the exit status of `wait` as its test. The forced refutation showed the second mistake.
