# Two machines that were each known to drift were believed together

Ids: break-ledger-2, a twin of known-19

State: fixed

Found by: an independent tester of the fixes to disputes and recalls

A mark no longer lasts for good: see [drift marks](../drift-marks.md).

## How it showed

Each of two machines had a drift verdict, from a dispute with an honest one. They were then paired, and 3 of 9 accepted outputs were wrong. `wait` exited 0.

## Cause

Only a verdict on a root that two workers shared marked them. In a large fleet, a drifter nearly always meets a sound machine first.

## Fix

Every drift verdict marks its worker, unless the program's builds differ. The rest is as in [known-19](known-19-drifting-alike.md).

## Test

`TestWorkersThatWereSeenToDriftApartAreNotEnough` in `internal/protocol/ledger` fails without the fix.

## Cost

A replay for each job on which only such workers agree. The mark is for good, so a fleet in which most machines have once drifted needs many.

## Attempt to break it

An independent tester, on 5b4fefd, reran the reproduction. Its 6 accepted outputs were true, and 3 jobs still waited for a worker that had passed its admission test.
A trusted worker that is known to drift still confirmed such a pair: [break-last-ledger-1](break-last-ledger-1-trusted-drifter.md).
