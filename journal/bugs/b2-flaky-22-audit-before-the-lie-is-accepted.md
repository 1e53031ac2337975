# The script of colluders in two labs could audit a batch that had not ended

Ids: b2-flaky-22
State: fixed
Found by: a reading of the scripts in `check/bugs/fixed` for steps that do not wait

## How it showed

With both workers stopped for 25 s, `colluders-exposed-in-another-lab.sh` said "there is nothing to audit", and could not tell. It was not seen to fail by itself, but its first batch took 11 s under load.

## Cause

The script was wrong. It gave each of its two nights 20 s, and went on whether or not the batch had ended. That suits the second night, in which nothing may be accepted on the colluders' word. The first must end.
By reading, the referee could also have replayed a late run of the first night, and the lie would then never have been accepted.

## Fix

The script waits until the first batch is accepted, and keeps the referee's worker drained until then. The second night and the checks are as they were.

## Test

With the same stop of 25 s, it passes.

## Cost

None.

## What else was tried or weighed

Stopping one worker for 14 s did not bring the referee's replay about.
