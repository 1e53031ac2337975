# One lab's hostile executable gets honest owners suspended in every lab

Ids: break-steps-4
State: open
Found by: an independent tester of the step functions

## How it showed

A submitter with `--lab` ran 60 jobs of a whole executable that crashes or not, as a hidden `rdrand` says. There was no verdict. But honest owners were suspended for the whole cluster within seconds:
all four in the first run, and some again in each later one. Without the draw, nobody was.

## Cause

Such a program has no one right result. Two honest workers often agree by chance, and a later run differs. The accepted root then counts as wrong, and its owners as colluders.
[A suspension is confined to one lab](break-labs-2-exposed-colluders-go-on.md) only for a native step function.

## Fix

None is in place. Cancel the batch, and lift each suspension with `workers reinstate --owner`.

One attempt was built: `suspend` in the ledger confines it for an executable too. The ledger's short tests pass with that, but it was not run on real processes. It was left out, because it also lets real colluders
go on working in other labs, behind trusted replays, and there was no time to attack that. It would not help in the submitter's own lab. A full fix would repeat the trusted replay in the checking translation before anybody is suspended.

## Test

`check/bugs/break-steps-4.sh`, which is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix to attack.
