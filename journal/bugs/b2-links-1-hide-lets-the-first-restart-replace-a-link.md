# After a night with `--hide`, a sweep began again from the lab's first restart file

Ids: b2-links-1
State: fixed. The fix of b2-plain-10 had caused it
Found by: an independent attempt to break the last fixes to records of folders, on 076ff166

## How it showed

A model pointed `restart` at `restart.N`. Tuesday had `--hide restart`, and Wednesday had not. Wednesday printed day 1 for day 3, and exited 0.

## Cause

A link's line says what the lab has under its name. Tuesday's job took the hidden file for a missing one, so Wednesday's took the lab's old file for a new one.

## Fix

If the lab seems to have nothing there, the line keeps what an earlier night knew.

## Test

`TestALinkOutlastsANightThatHidesWhatItHasReplaced` in `cmd/twinstep`. It failed before the fix.

## Cost

If the lab really removes such a file, and nights later adds another, a sweep's jobs fail and ask which is meant.

## What else was tried or weighed

A link that is first made on the night with `--hide` still gives way, since no job has seen the lab's file. No independent test has tried to break this fix.
