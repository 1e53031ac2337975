# After a start by hand with `--lost`, the service still refused the disk

Ids: break-storage2-3
State: fixed
Found by: an independent tester, who tried to break the fix of known-44, on 8c6bdd84

## How it showed

A lone node ran as the service file has it, with a read-only configuration and `XDG_STATE_HOME`, though without systemd. It refused an old disk, and advised `--lost 1`, which must never be in a
service file. Started by hand with that flag, it served and confirmed a batch. The service then refused that disk, with the same advice. An empty disk did the same. The control had the variable, and passed.

## Cause

The start by hand lacked the variable. So it kept [its notes](known-44-notes-off-the-disk.md) elsewhere, and those of the service never learnt what had been given up.

## Fix

If the data is in DIR, and a folder `DIR-notes` exists, a node keeps its notes there, however it is started. That is the service's folder. docs/recovery.md now says how to give a service's node `--lost`.

## Test

`TestAStartByHandWithLostChangesTheNotesOfTheService` fails without the fix. The tester's script prints `the service runs`, for both disks.

## Cost

None.

## Attempt to break it

An independent tester, on c713481f, reran the script with the old disk, which passed, and read the change beside the service file and the manifest. Nothing was found. Neither systemd nor Kubernetes was run.
