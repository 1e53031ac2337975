# Sorted rows swap restarts on the first night after the upgrade

Ids: b2-stages-4
State: open
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Wrong answer (one night only). The promise of stages-1. 88c8937c saved Monday, the arguments have the date, and the table is sorted. Exit 0, with no word that rows could not be checked.

## Cause

`checkRows` (ensemble/rows.go) has only digests of whole members, and all differ. It cannot know more, but could warn. For the same reason, taking out the last row is refused on that night.

## Fix

`exec` now asks the cluster for the jobs of an old memo. That was not tested with an old release. With no cluster, only digests of whole members remain.

## Test

`check/bugs/open/stages/4-sorted-rows-swap-after-an-upgrade.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

To refuse every such night would stop chains that are right.
