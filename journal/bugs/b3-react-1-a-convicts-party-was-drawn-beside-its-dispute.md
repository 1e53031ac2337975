# A convict's party was drawn for the check beside its own dispute

Ids: b3-react-1
State: fixed
Found by: `drill disputes`, before any release had it

## How it showed

With 6,000 disputes, 54 jobs did not end. With 1,000, one job had a second dispute with the same owner's liars.

## Cause

A party goes last in a job's draws once its run has been refuted. Since 56531f6b the other root is checked before that. So an owner whose other machines were about to be convicted could win the draw,
and then lie again or have nobody left to run it. The drill's long timeouts keep such a draw from lapsing.

## Fix

A root in dispute whose worker may not vouch now counts against its party's rank, as it will after the verdict. No weight changes, so nor do the odds.
The check beside a dispute was [later taken back](../quick-reactions.md#check-a-root-beside-its-dispute-with-a-convict), and this fix and its test with it.

## Test

`TestARootIsCheckedBesideItsDisputeWithAConvictWhichStillBlocksIt` failed without the fix. The simulated nights had not shown it, since their cheats' owners are small.
