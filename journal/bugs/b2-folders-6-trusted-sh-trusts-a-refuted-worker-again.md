# `trusted.sh` trusted a refuted worker again

Ids: b2-folders-6
State: fixed
Found by: an independent test of the newest code, on a real Slurm

## How it showed

A rented worker that lied was refuted 31 s after it was trusted. The script's next look trusted it again, and so did a restart of the script.

## Cause

The script remembered only the workers that a later look had seen trusted, and only in memory.

## Fix

The ledger already knows that a worker was once trusted. `workers --json` now has `lost_trust`, and the script drains such a worker. It remembers nothing.

## Test

`TestAWorkerThatHasLostItsTrustIsDrainedAtTheFirstLook` in `deploy/slurm` failed first. `TestScripts/standing` checks the field. The find's script passes, with a restart too.

## Cost

One more field in the API.

## What else was tried or weighed

Noting the worker at the moment of trusting it would not outlast a restart.
