# Some checks are looser than they were, or than they should be

Ids: b2-known-75, b2-known-77, b2-known-78
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

By reading.

- known-75: an entry of `check/expected.toml` cannot tell why a liar got only a range, so it can hide a new cause.
- known-77: in `check/`, the rule for finishers accepts any worker that was ever trusted, and D64 takes interchangeability from the scenario. B14 and D27 leave out chained jobs. `restore_in_transfer_*` and `steered_legs` were narrowed, and six promises are not reached.
- known-78: the drill's `deliveredEarly` passes any one extra question. Slurm's test kills no worker in mid-run, Python's tests of failover do not aim at the leader, and the neglected night no longer exercises its advice.

## Cause

Several were loosened after they had failed. `journal/runs/changed-tests-after-*` records those changes.

## Fix

None of these was made stricter. One entry of `check/expected.toml`, for old images, now covers one scenario.

## Test

None.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to record why a liar got only a range and match on that, to judge trust by its times, and to restore each lost check.
