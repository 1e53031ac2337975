# With `--take in=out`, a link to a link gives the lab's first file

Ids: b2-links-3
State: open. It is a wrong answer, which 88c8937c gives too. Before the fix of b2-plain-12, the job failed
Found by: an independent attempt to break the last fixes to records of folders, on 076ff166

## How it showed

Monday wrote `out/g0`, and linked `out/grid` to it. Tuesday linked `out/grid` to `../in/grid`. Wednesday of a sweep read the lab's first `in/g0`, and exited 0.

## Cause

`leftAt` brings back the link `in/grid`, but not the record's line for `in/g0`, to which that leads.

## Fix

None was tried. The fix of b2-plain-12 stays, since it ended a wrong answer that needs no second link.

## Test

`check/bugs/open/folders/23-taken-link-to-a-link.sh`, which is expected to fail.

## Cost

None.

## What else was tried or weighed

`leftAt` could follow the links that it brings back, as `takenLink` does, and fail the job by name at an older night's file.
