# An exposed liar cleared its own recall

Ids: core2-1

State: fixed

Found by: an independent tester of the core

## How it showed

A third colluder confirmed a wrong output in its recall. It then lost a gamble and kept silent, so it was exposed and never convicted. The result was not recalled again, and `wait` exited 0. It showed in 3 runs of 3.

## Cause

The exposure found the result, but a result that has been confirmed is skipped. Only a barred worker's confirmation had stopped counting.

## Fix

No attempt from before its worker's exposure ends a recall (`ledger/word.go`). If the exposed attempt never gets a verdict, none of the worker's later ones does either, until the operator reinstates it. Its roots still challenge an accepted one.

To reinstate a *convicted* worker brings its earlier confirmations back, as it always did, in the recalls that are still open. Without that exception the night of the scenario `bad-hardware` took 1.48 times as long as a sound one, where the limit is 1.4.

## Test

`TestWhatAnExposedWorkerConfirmedIsRecalledAgain` and `TestAWorkerThatEscapedAVerdictEndsNoRecallUntilItIsReinstated` in `internal/protocol/ledger` fail without the fix. The tester's script passes.

## Cost

A recall that falls to such a worker needs one more run, on a trusted worker if no other party is left. A worker whose exposure ended in the verdict `drift` can confirm later recalls, even if it feigned that.

## Attempt to break it

An independent tester, on 010b547, read the change, and reran the reproduction, which passes. A bad program could keep every honest worker from ending recalls: [break-ledger2-1](break-ledger2-1-bad-program-recalls-the-past.md). No command shows that a worker ends none.
