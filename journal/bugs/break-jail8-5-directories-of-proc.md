# `/proc/self` and `/proc/PID` seem to be missing

Ids: break-jail8-5
State: open
Found by: an independent tester of the jail's last fixes

## How it showed

A later member asked whether `/proc/PID` exists, with its own process ID. It was told no, and was accepted, on 001cbb4a as at 50c21cca. `readlink` of `/proc/self` fails too.

## Cause

The jail makes up only some files and links in `/proc` ([clients4-6](clients4-6-proc-by-own-pid.md)), and only `lstat` and `readlink` know their directories.

## Fix

None was built. A library that finds those directories may go on to files that the jail lacks, and to open one fails the job. So a fix could turn away models that run today.

## Test

`check/bugs/break-jail8-5.sh` is expected to fail.

## Cost

None.

## Attempt to break it

There is no fix.
