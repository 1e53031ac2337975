# A second `--lost` from the survivor's saved copy revives a revoked token

Ids: b2-mends-3
State: fixed
Found by: an independent attempt to break the latest fixes, on c3b59405

## How it showed

With no bucket, `--lost 2,3` rightly ended every token. The operator then began again from a copy of the survivor's directory, with the same command. No token ended, and a revoked owner's worker got a job.

## Cause

`countForgotten` takes the new machines for survivors, since they now have notes of the history. Only a restore looks for the record of the earlier loss.

## Fix

A machine with no disk is no survivor if its notes are of an override that no disk has. It may have come only then.

## Test

`check/bugs/fixed/second-lost-revives-a-token.sh` fails on 0d91a24b, and passes with the fix.

## Cost

Every token also ends if those are the first machines after all, and have lost their disks a second time.

## What else was tried or weighed

`revokeListed` could ask `lossesSince`, as a restore does. But the nodes agree on one ending by the term of the loss, which only the gate knows, so the gate must learn of the record first.
The gate turned out to have what it needs: an override lifts the term, and a note has its term.

An independent reading of the fix found no way round it. It ran no further recovery.
