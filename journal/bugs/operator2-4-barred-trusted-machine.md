# An audit took the old word of a trusted machine that had been barred

Ids: operator2-4

State: fixed

Found by: an independent tester of the operator's commands

## How it showed

A trusted machine with altered software confirmed six wrong results. The operator suspended its owner, or revoked its token, or installed it afresh and trusted it again. A second audit then ran nothing and exited 0.

## Cause

A replay counted whenever its worker was marked as trusted *now*. A suspension and a revocation leave that mark, and a new mark brought all the old replays back.

## Fix

A replay counts only if its worker has been trusted, and not barred, ever since it was granted (`StillTrusted`). That holds for a node's own pool too, in audits and recalls.

**The second fix.** In a job with no outcome yet, a pool's replay still counted. In a test, two colluders' result was accepted on it, both after the pool was reinstated and while it was still quarantined.
Another worker's replay becomes its owner's run when it loses its trust, but a pool has no other owner. Its replay now becomes a run of nobody (`demote`), which vouches for nothing and overrules nothing. Its root still blocks every other.

## Test

`TestAnAuditDoesNotTakeTheOldWordOfATrustedWorkerThatHasBeenBarred` in `internal/protocol/ledger` fails without the fix, in all four of its forms. The tester's script passes.
`TestAPoolsReplayStopsCountingOnceItHasBeenBarred` and `TestAReinstatedPoolMakesItsOwnReplayAgain` fail without the second fix.

## Cost

After any such gap in its trust, an audit makes a machine's earlier replays again. The API gives the owner of such a pool's attempt as `referee (barred)`.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. It found [break-ledger2-3](break-ledger2-3-barred-pools-replay.md).
In the ledger alone, a root that a lying replay has refuted stays refuted once that machine is barred. The recall then ends as blocked, with no alarm.

The second fix: an independent tester, on e194e56, **broke it**: such a run could stop every node for good ([break-ledger3-1](break-ledger3-1-barred-pool-stops-the-nodes.md)). The reproduction passes. So did a night of 150 jobs with
`--trusted-share 1` and a liar, during which the pool was quarantined and reinstated, and its audit.
