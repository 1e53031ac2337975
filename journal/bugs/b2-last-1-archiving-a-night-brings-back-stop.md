# After an old night is archived, a repeat brings back a removed `STOP`, and replaces a right output

Ids: b2-last-1
State: open
Found by: an independent attempt to break the last fixes, on bed5bf76

## How it showed, and its cause

Kind: wrong. Regression against 88c8937c: **yes**. Promise: docs/nights.md (a job lacks a file that the lab has removed), and a repeated `exec` keeps its outputs.
Trigger: night 1 leaves `STOP`. The lab removes it, and night 3 runs. The lab moves `n1` away, and repeats night 3. All members run again, find `STOP`, and skip their work. `exec` exits 0, and the right outputs go to `.stale-*`.
Cause: `meetOlderFolders` (cmd/twinstep/internal/ensemble/older.go) finds no removal in a folder that has gone whole, so the name is in the start again. `refuseTidied` looks only for names that have joined `Gone`, not for those that have left it.
Repeats: 3 of 3. The control and 88c8937c keep the output.
A fix that nobody has built: if the older folder was put away, keep the names of the memo's `Gone` removed.

## Test

`check/bugs/open/last/1-archiving-a-night-brings-back-stop.sh` is expected to fail.
