# A second `--lost` from the survivor's saved copy revives a revoked token

Ids: b2-mends-3
State: open
Found by: an independent attempt to break the latest fixes, on c3b59405

## How it showed

With no bucket, `--lost 2,3` rightly ended every token. The operator then began again from a copy of the survivor's directory, with the same command. No token ended, and a revoked owner's worker got a job.

## Cause

`countForgotten` takes the new machines for survivors, since they now have notes of the history. Only a restore looks for the record of the earlier loss.

## Fix

None was built.

## Test

`check/bugs/open/mends/3-second-lost-revives-a-token.sh`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

`revokeListed` could ask `lossesSince`, as a restore does. But the nodes agree on one ending by the term of the loss, which only the gate knows, so the gate must learn of the record first.
