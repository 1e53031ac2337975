# The same `submit` was refused once the same `program add` had been repeated

Ids: clients3-7
State: open
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A script added its program and submitted its jobs. It was killed, and run again with no file changed. `submit` exited 2 with `already exists with other jobs`.

## Cause

Every trial makes a new version, since it has its own date. The name then meant that version, so the jobs differed.

## Fix

None. Two attempts were built, and both are undone, since a refusal is the lesser bug.

1. When a batch existed, a bare name meant the batch's own version if the latest had the same files, links, variables, command and kind of step. That [kept stale outputs](break-client6-1-repeat-kept-stale-outputs.md).
2. The times and modes of files had to be the same too, and all else in the folder. That [still kept some](break-client7-1-repeat-still-kept-stale-outputs.md), and refused a repeat after a mere log.

To have `program add` keep the old version would give tonight's model an old date.

## What is left

All of it, as on 00d50ebd. Leave out `program add`, or name the batch's version as `NAME@DIGEST`.

## Test

`check/bugs/submit-after-repeated-program-add.sh` shows it, and is expected to fail. The script `added_again` tests the way round it, and that no changed folder gets the old batch.

## Cost

None.

## Attempt to break it

Independent testers broke the first attempt on 6586a969, in three ways, and the second on d9bff624, in two.
