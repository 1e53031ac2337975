# Two honest machines that drifted alike had a wrong output accepted

Ids: known-19

State: fixed in part

Found by: the review of 7d183a9, the known limits

## How it showed

Two workers added in the same other order, in steps that no delivery re-ran. 3 of 9 accepted outputs differed from a replay.

## Cause

Agreement between two runs cannot show an error that both share.

## Fix

A drift verdict marks every worker that has that root ([at first only if there were two](break-ledger-2-known-drifters.md)). A job on which only marked workers agree needs a trusted replay, and their results of the last day are recalled for one. A drifter that meets any other root was already replaced by a replay ([promises-1](promises-1-every-member-is-heard.md)).

**What is left cannot be closed.** Before any drift is seen, two such runs give the ledger exactly what two true runs give: one root, and true steps wherever the referee looks. Any step that it does not re-run could be the one. So only a replay of every job, `--trusted-share 1`, rules it out. Re-running more steps at each end would only shorten the odds, and for a short job it is most of a replay.

## Test

`TestWorkersThatWereSeenToDriftAlikeAreNotEnough` in `internal/protocol/ledger` fails without the fix. `TestKnownBugTwoWorkersThatDriftAlikeForTheFirstTimeAreBelieved` shows the rest, and so does the reproduction. It was run again after the fix: 3 of 9 accepted outputs still differed from a replay, `wait` exited 0, and `report` said `yes`.

## Cost

A replay for each job whose workers are all marked. The mark is for good.

## Attempt to break it

An independent tester, on 7214b2c, paired two machines that had each drifted against an honest one. They were believed: [break-ledger-2](break-ledger-2-known-drifters.md). The argument holds for machines that have never been seen to drift.

Another read it on 18ce5f0. **It holds**: two such runs cannot be told from two true ones without taking the step. What it shows is that the only full fix is a replay of every job of a step function, and that is not the default.
Two narrower things are left to try. A program that declares sums which depend on order could get that replay by default. Or each machine's first whole job of a program could get one, so that a steady drifter is seen before its word counts.
The first would close the declared case, at the speed of the trusted workers. The second only shortens the odds.
