# A restore on machines that were retired after the backup revives a revoked token

Ids: b2-moves-5
State: open, as a wider case of [b2-rollbacks-2](b2-rollbacks-2-restore-on-the-first-site.md)
Found by: an independent test of the operator's tools, on f22bbd51

## How it showed

With no bucket, the three machines were replaced in turn after a backup, and kept as spares. An operator's token was revoked, the site was lost, and the backup was restored on the spares. The token worked.

## Cause

The spares are a majority whose notes reach the backup. Nothing on them can show that they were replaced while they were off.

## Fix

None. The manual now says to delete a retired machine's notes, which is only a way round it.

## Test

Only that of b2-rollbacks-2, which has the same cause and is expected to fail.

## Cost

None.

## What else was tried or weighed

To end every token in each restore with no bucket would close both cases, and make every owner's readmission part of an ordinary restore. It was not built.
