# A step function's wrong run is refused, but no step is named

Ids: b2-known-56, b2-known-57, b2-known-58
State: open
Found by: a review of the problems that were known at 88c8937c

## How it showed

In three cases there is a range of steps or an alarm, and no verdict:

- The worker is silent, is away for 15 minutes, or has lost its disk ([known-56](promises-6-away-and-never-named.md)).
- It answers, but every honest trace is lost, and no trusted worker can replay the job ([known-57](checker5-1-liar-that-answers-is-not-named.md#what-is-left)).
- A recall or an audit finds the lie, or a drift, after acceptance ([known-58](checker-1-lies-found-late-get-no-verdict.md)).

## Cause

Only the worker has the marks of single steps, and its trace is deleted when the job ends. In the second case the dispute has no opponent.

## Fix

None.

## Test

These tests in `internal/protocol/ledger` are expected to fail: `TestKnownBugASilentLiarIsNeverNamedInAStepFunction`, `TestKnownBugALiarIsNotNamedIfItsOpponentsAreLostAndNoReplayCanBeHad`,
`TestKnownBugALieThatIsFoundAfterAcceptanceIsNeverNamedInAStepFunction` and `TestKnownBugADriftThatAnAuditFindsGetsNoVerdict`.

## Cost

None.

## What else was tried or weighed

Nothing has been built since 88c8937c. The review proposed to require the marks as a blob before a root counts, and to keep those of an accepted root until the drop. It estimated 1.6 MB a run, and 64 GB a night.
For the second case it proposed the referee as the opponent, within the refuted section.
