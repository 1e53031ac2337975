# With `--take in=out`, a link to a link gives the lab's first file

Ids: b2-links-3
State: fixed
Found by: an independent attempt to break the last fixes to records of folders, on 076ff166

## How it showed

Monday wrote `out/g0`, and linked `out/grid` to it. Tuesday linked `out/grid` to `../in/grid`. Wednesday of a sweep read the lab's first `in/g0`, and exited 0.

## Cause

`leftAt` brings back the link `in/grid`, but not the record's line for `in/g0`, to which that leads.

## Fix

`leftAt` follows the links that it brings back. One that ends at an older night's file becomes that file, so `exec` gives it, and a sweep's job fails by name.

## Test

`TestATakenLinkToALinkNeverLeadsToTheLabsFirstFile`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

None.

## What else was tried or weighed

Nothing.
