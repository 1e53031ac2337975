# A killed `submit --out` was refused when it was run again

Ids: b2-clients-18
State: fixed
Found by: an independent test of the clients and connectors, on 88c8937c

## How it showed

The jobs were given `.`, and `--out` lay in it. The repeat said "already exists with other jobs".

## Cause

The command's own hidden folder had become an input.

## Fix

That folder is no longer packed. If the name is taken, `submit` also compares the jobs without `--out`, which covers a repeat after success.
We did not always leave `--out` out: jobs that go on from last night's outputs there would start cold.

## Test

`TestTheSameSubmitFindsItsBatchThoughItHasWrittenAmongItsInputs` in `cmd/twinstep` fails on 88c8937c. The script that first showed the bug passes.

## Cost

With `--out`, a name that is really taken has the inputs read twice before the refusal.

## Attempt to break it

An independent tester: Ran the first script, and repeated a finished submit whose --out lay among its inputs, with a trailing slash and two levels down. Each found its batch.
