# A repeated `submit` still kept stale outputs after `program add`

Ids: break-client7-1
State: fixed
Found by: an independent tester of the fixes to the clients, on d9bff624

## How it showed

The lab touched a directory whose time its model compares with a table's, and repeated `program add` and `submit --out`. Both exited 0 with `cache`, where a fresh batch and the model at home said `rebuild`.
After `ulimit -s`, a model that prints that limit kept the old one in the same way.

## Cause

The fix of [clients3-7](clients3-7-repeat-after-program-add.md) compared two versions by a list of their parts. Even after [break-client6-1](break-client6-1-repeat-kept-stale-outputs.md), a job could learn more than that list held.

## Fix

That fix is undone. A bare name always means the latest version.

## Test

The script `added_again` fails without the fix. Both of the tester's cases are now refused.

## Cost

clients3-7 is open again: the repeat is refused though nothing has changed, as on 00d50ebd.

## Attempt to break it

An independent tester read the change, and tried one case on a cluster at 6487a682: a link was touched between two runs of `program add`.
The repeated `submit --out` was refused with status 2, and a new batch said `rebuild`, as the model does at home. It was not broken.
