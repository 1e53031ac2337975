# A refuted trusted worker kept its word

Ids: b2-recalls-8
State: fixed
Found by: an independent test of recalls, audits and reports, on 88c8937c

## How it showed

A trusted worker replayed Monday's job and finished Tuesday's, each with the first machine's fault. An audit of Tuesday refuted it. Monday passed `wait`, `report` and `audit`.

## Cause

The finding took its right to end a recall as an ordinary worker, but not its replays. So each of its results was found cleared, by that very replay.

## Fix

No attempt from before a finding is a trusted replay, and an exposed worker loses its trust ([one rule](../who-took-the-steps.md)). `trusted.sh` drains a worker that has lost its trust, where it would have trusted it again.

## Test

`TestARefutedTrustedWorkerCannotReplayItsOwnResultAgain` in `internal/protocol/ledger` fails without the fix. The tester's script passes. The change to `trusted.sh` was run once against stand-ins for `twinstep` and Slurm, and has no test.

## Cost

A hostile step function can take a worker's trust, until the operator gives it again. The nodes' own workers keep theirs.

## Attempt to break it

An independent tester: Its script passes. A worker that was refuted on 88c8937c is still trusted after the upgrade, and confirmed its own wrong output in an audit (b2-takers-2).
