# A failed member's accepted rerun is refused as "the files of a job that failed"

Ids: b2-stages-9
State: open
Found by: an independent attempt to break the fixes of tables and nights

## How it showed

Other (a sound chain stops), and a regression of lab-16b's fix. Minor: docs/nights.md does say that other files in a failed member's place are refused. Member 2 fails, runs again in the batch `fix`, and `mv fix/2 mon` puts it among the others. `exec --after mon` exits 2. The advice is to lose the member, or to copy the folders without their origins. What works, saving `fix` with `--out mon`, is not named. The same move is accepted for a member that was left out.

## Cause

`recordFailed` (client/download.go) marks the name though it saved nothing there, and ensemble/saved.go:37 does not look at what is there now.

## Fix

Only the advice is better: it names `results --out`, which works. A folder that is moved there is still refused, since nothing shows its origin.

## Test

`TestTheRefusalOfAMendedMemberNamesACureThatKeepsIt`, in `cmd/twinstep`, failed without the change. `check/bugs/open/stages/9-mended-member-is-refused-as-failed.sh` is expected to fail.

## Cost

None.

## What else was tried or weighed

Nothing.
