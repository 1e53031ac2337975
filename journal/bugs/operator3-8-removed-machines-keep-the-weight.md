# An owner kept its weight when its last machine that was not removed was convicted

Ids: operator3-8

State: no bug. The runbook now says so

Found by: an independent tester of the operator's tools

## How it showed

An owner's old machine had been removed, and its other was convicted. It kept a weight of 20 in 24, and a batch took 20 s where the control took 0.3 s.

## Cause

A removed machine is still its owner's, since it works again as soon as it connects. So not all of the owner's machines were convicted.

## Fix

None. We built the proposed one, which leaves removed machines out, and undid it. Every machine is removed after an hour offline. So to quarantine one machine of a site that works only at night withdrew the whole site,
with no word, and that raises the colluders' share. Being offline must never lower a weight. As it is, the batch is slow and safe, and `status` gives the command that withdraws the owner.

By reading, a volunteer with a removed machine can enrol another after a conviction. So can one with any second machine, or with a fresh name.

## Test

`TestAnOwnerWhoseOtherMachinesAreAwayKeepsItsWeight` in `internal/protocol/ledger` fails with the proposed fix.

## Cost

None.

## Attempt to break it

An independent tester, on 707707ae, read the argument, and agrees that being offline must not lower a weight. The script still shows the slow batch, and the batch ends.
