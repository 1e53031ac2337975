# The next night lacked a link to an input

Ids: b2-known-63
State: fixed
Found by: an independent test of the known issues, on 88c8937c

## How it showed

Night 2 found no `current`, used its default, and exited 0 with 1.0 for 2.5.

## Cause

Such links were only listed, and nothing read the list.

## Fix

[The record of a folder](../the-folder-that-a-night-leaves.md) has them, and the next job makes them again, also from the old list. Colluders could write any link there, and a trial would then send them what it leads to. So a link that no trial has made needs `--include` for a file that workers have not had.

## Test

`TestNightsThroughTwinstepEqualNightsInOneFolder` and `TestNoFileIsSentThroughALinkThatOnlyWorkersHaveMade`, in `cmd/twinstep`, failed without the fix. The tester's script passes.

## Cost

`.twinstep-folder` takes the place of `.twinstep-links`.

## Attempt to break it

An independent tester: Links to inputs outside the folder lasted over three nights. A link from a night of 88c8937c was refused with the --include to add.
