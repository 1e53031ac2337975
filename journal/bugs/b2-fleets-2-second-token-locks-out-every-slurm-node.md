# After `owner add` is repeated, every Slurm node that has worked before is refused

Ids: b2-fleets-2
State: fixed in part
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P203.
Trigger: one night on Slurm; then `owner add north --slots 4 > north.token`, as the runbook says to change the slots. All nodes of the next allocation exit 1, even after their records were removed. The error says to use the old token, which has been overwritten.
Cause: the script gives each node a fixed name and a new key. `MayEnrol` (internal/protocol/roster/enrol.go) ties a name to its first token while that is valid, also for a removed worker. That guard is deliberate, and docs/fleets.md does not mention it.
Repeats: 3 of 3. With one token it passes.

## Fix

The refusal names the command that frees the names: `twinstep token revoke` with the first token's id. The runbook changes an owner without writing over its token.

**Still open:** the nodes are refused until the operator has done that.

## Test

`TestScripts/rented` in `cmd/twinstep` follows the advice. `check/bugs/open/fleets/2-second-token-locks-out-every-slurm-node.sh` is still expected to fail.

## Cost

None.

## What else was tried or weighed

Freeing a removed worker's name would let a stolen token reach workers that never enrolled with it. An `owner add` that printed no token would leave the file empty, since the shell has cut it by then.
