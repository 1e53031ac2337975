# Sorted rows swapped restarts on the first night after the upgrade

Ids: b2-stages-4
State: fixed in part
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

88c8937c saved Monday with no cluster, the arguments had the date, and the table was sorted. Each member went on from another one's restart, with exit 0.

## Cause

That memo has only digests of whole members, and all differ.

## Fix

`exec` asks the cluster for the jobs of an old memo. If no cluster has them, no digest fits, and the table has been written since that memo, it asks for a column `name`.

Open: a table that was changed while last night still ran, or another table that is older. The memo has no time of its start.

## Test

`TestATableThatIsWrittenAfterAnEarlierReleasesNightNeedsNamesIfNoClusterKnowsItsRows`, in `cmd/twinstep`. The tester's script failed before, and now meets the refusal. `TestKnownBugRowsThatMovedDuringAnEarlierReleasesNightSwapTheirRestarts` shows what is left.

## Cost

A right chain is refused on that one night if it has no cluster, a date in its arguments, and a table without names that is written anew. Nothing tells it from the wrong one.

## What else was tried or weighed

To refuse every such night would also stop the chains whose table has not been touched.

## Attempt to break it

An independent tester: After a night of 88c8937c with no cluster, a sorted table and one moved into place were refused, and an untouched or named one ran rightly. With a cluster, a table that was written anew ran rightly.
