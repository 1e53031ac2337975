# The same `submit` was refused once the same `program add` had been repeated

Ids: clients3-7
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

A script added its program and submitted its jobs. It was killed, and run again with no file changed. `submit` exited 2 with `already exists with other jobs`.

## Cause

Every trial makes a new version, since it has its own date. The name then meant that version, so the jobs differed.

## Fix

When a batch exists, a bare name means the batch's own version if the latest has the same files, links, variables, command and kind of step.
The times of files do not count, as for inputs. Nor does the listing of the folder itself, where the first try leaves its logs.
Higher limits count only if jobs of the batch have failed. A new batch always gets the latest version. To have `program add` keep the old one would give tonight's model an old date.

## Test

The script `added_again` fails without the fix. The tester's script now passes.

## Cost

Such a repeat has the node read both versions.

## Attempt to break it

Not yet made.
