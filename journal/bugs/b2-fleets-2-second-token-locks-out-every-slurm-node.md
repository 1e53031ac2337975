# After `owner add` is repeated, every Slurm node that has worked before is refused

Ids: b2-fleets-2
State: open
Found by: an independent test of Slurm, workers' limits and labs, on 88c8937c

## How it showed, and its cause

Kind: promise. Promise: P203.
Trigger: one night on Slurm; then `owner add north --slots 4 > north.token`, as the runbook says to change the slots. All nodes of the next allocation exit 1, even after their records were removed. The error says to use the old token, which has been overwritten.
Cause: the script gives each node a fixed name and a new key. `MayEnrol` (internal/protocol/roster/enrol.go) ties a name to its first token while that is valid, also for a removed worker. That guard is deliberate, and docs/fleets.md does not mention it.
Repeats: 3 of 3. With one token it passes.
A fix that nobody has built: let `owner add` change an owner without a new token, or free a removed worker's name for its owner's other tokens.

## Test

`check/bugs/open/fleets/2-second-token-locks-out-every-slurm-node.sh` is expected to fail.
