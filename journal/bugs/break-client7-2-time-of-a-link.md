# In the jail every link dated from 1970

Ids: break-client7-2
State: fixed
Found by: an independent tester of the fixes to the clients, on d9bff624

## How it showed

A model used `lstat` to see whether a link had been made since its table. It was accepted with `cache`, and said `rebuild` at home. So it was on 00d50ebd.
The comparison with a run outside the jail refuses such a model only if the trial's own output shows the difference.

## Cause

The trial kept the time of a file or a directory, but not that of a link.

## Fix

It keeps that too. Add such a program again.

## Test

The script `time_of_a_link` fails without the fix. The tester's script now passes.

## Cost

A link that a job has asked about now counts among the lab's files whose times can put it in doubt, and so make it run twice.
The run outside the jail still has new links, so a trial whose output depends on a link being older than a file is refused, as before.

## Attempt to break it

An independent tester read the change, and ran jobs with `--jail-only` on a cluster at 6487a682. `lstat` gave the lab's time, to the nanosecond, for a link to a file, a link to a directory, one that leads nowhere and one in a subdirectory.
`statx` gave the link's seconds too, and `stat` those of its target. A link that was older than a table, and then newer, gave the same answers as at home. Renaming a link is refused by name. It was not broken.
