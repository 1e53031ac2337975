# A dropped lie still passed if its worker was convicted before the upgrade

Ids: b2-sweeps-2
State: fixed
Found by: an independent test of the fixes for deletions

## How it showed

On 88c8937c, colluders got Monday wrong, Tuesday was built on it, and Monday was dropped. A day later one of them was convicted. After the upgrade, `wait` and `results --out` still exited 0 for Tuesday.

## Cause

The upgrade made dropped jobs fit to be recalled or held, but nothing went through a convict's results again.

## Fix

That of [b2-takers-2](b2-takers-2-upgrade-recalled-nothing.md), which has the same cause. The upgrade gives a backlog to each worker that was found wrong, also if its recalls had all ended. No other change was needed.

## Test

`TestAnUpgradeHoldsWhatWasBuiltOnAConvictsDroppedLie` in `internal/protocol/ledger` has a deleted input and a shared one. It fails if the upgrade gives no backlog. The tester's script passes.

## Cost

None beyond that fix's.

## Attempt to break it

An independent tester: Its script was run again, and passes. No other input was tried.
