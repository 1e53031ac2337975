# The same `submit` was refused once the same `program add` had been repeated

Ids: clients3-7
State: fixed in part
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A script added its program and submitted its jobs. It was killed, and run again with no file changed. `submit` exited 2 with `already exists with other jobs`.

## Cause

Every trial makes a new version, since it has its own date. The name then meant that version, so the jobs differed.

## Fix

When a batch exists, a bare name means the batch's own version if the latest has the same files, links, variables, command and kind of step.
At first the times of files did not count, nor what else lay in the folder, where the first try leaves its logs. That [kept stale outputs](break-client6-1-repeat-kept-stale-outputs.md), so now both do.
Higher limits count only if jobs of the batch have failed. A new batch always gets the latest version. To have `program add` keep the old one would give tonight's model an old date.

## What is left

If the first try has left a log or its outputs in the folder, or has written a file of the program again, the repeat is still refused. Leave out `program add`, or name the batch's version as `NAME@DIGEST`.
`check/bugs/clients3-7.sh` shows it.

## Test

The script `added_again` fails without the fix. The tester's script now passes.

## Cost

Such a repeat has the node read both versions.

## Attempt to break it

On 6586a969 the first script passed. An independent tester changed the folder between the two tries in three ways, and got stale outputs each time: [break-client6-1](break-client6-1-repeat-kept-stale-outputs.md).
