# A recall confirmed a wrong output against a sound machine's signed steps

Ids: b2-heirs-1
State: fixed
Found by: an independent test of heirs, finishes and legs, on 73c1dd27

## How it showed

A sound machine began a recall's run, signed steps past the fault, and left. Its faulty heir started at step 0 and gave the accepted root. The result was confirmed.

## Cause

`recheckers` compared only whole roots, so the recall ended before a witness was called.

## Fix

No root ends a recall while a prefix stands against it (`game.PrefixAgainst`), so the usual witness judges the two. Such a prefix is also a reason for doubt, as another root is (`game.Gainsaid`).

## Test

`TestARecallJudgesAPrefixThatDiffersBeforeItEnds` in `internal/protocol/ledger` failed first. The original script passes. The test covers a false prefix too.

## Cost

The referee runs one section more in such a recall.

## What else was tried or weighed

Widening `Challenged` itself. An invariant that stops the node uses it, and records that were confirmed in this way would break that. Those are not recalled by this fix: `audit` checks them.

## Attempt to break it

An independent tester: The original script passes. In the reverse case, a faulty machine left the recall of a right result to a sound heir, and wait exited 0.
