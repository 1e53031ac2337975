# Old images stopped again after the `--lost` that they had asked for

Ids: break-storage4-2
State: fixed
Found by: an independent tester of the fixes to replication, on 707707ae

## How it showed

Three machines came back from images that were older than an earlier `--lost`. A mark stopped them. Started with `--lost 1,2,3`, they stopped again, in 2 runs of 2. A second such start worked.

## Cause

A mark is void once the log counts more overrides than the mark does. The images lacked one, so theirs only drew level.

## Fix

A start with `--lost` for a majority goes past the count in the mark that [the node has kept](checker4-1-three-nodes-forget-the-refusal.md).

## Test

`TestOneOverrideIsEnoughForImagesFromBeforeAnEarlierOne` fails without the fix. The tester's script prints `one --lost is enough`.

## Cost

None.

## Attempt to break it

An independent tester reran the script on 54ee2856, which passes. With images from before three overrides, one `--lost` was enough on three nodes and on five. The cluster then restarted, and the same images confirmed no write afterwards.
By reading, a caller whose mark counts more overrides than the kept one would stop the nodes once more.
