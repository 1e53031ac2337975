# An exposed machine uses up its party's runs of a recall

Ids: b3-second-2
State: open
Found by: a second independent attempt to break the fix of b3-reader-1

## How it showed

The only third party has two machines, and the word of one does not count. Three replays of a recall fail. That machine runs the job five times, while the other is away.
The recall is then blocked, and the sound machine is not given it. The output is withheld until somebody asks for an audit, which does end it.

## Cause

After 8 attempts, `hasHadItsSay` bars the whole party, whether or not its runs counted. Nothing keeps the job from a machine whose run cannot count.

## Fix

None was built.

## Test

`TestKnownBugAnExposedMachineUsesUpItsPartysRunsOfARecall`, in `internal/protocol/ledger`.

## Cost

None.

## What else was tried or weighed

The bar could be on the machine, so that each has one run. But draws and `anyNewParty` know only parties. While its sound machine is away, the party would then miss draw after draw, until those were used up too.
So a fix needs the ledger to wait for one machine, and the scheduler to draw none meanwhile. The block is shown, the output stays withheld, and `audit` ends it.
