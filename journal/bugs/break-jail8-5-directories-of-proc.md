# `/proc/self` and `/proc/PID` seemed to be missing

Ids: break-jail8-5
State: fixed
Found by: an independent tester of the jail's last fixes

## How it showed

A later member asked whether `/proc/PID` exists, with its own process ID. It was told no, and was accepted, on 001cbb4a as at 50c21cca. `readlink` of `/proc/self` failed too.

## Cause

The jail makes up only some files and links in `/proc` ([clients4-6](clients4-6-proc-by-own-pid.md)), and only `lstat` and `readlink` knew their directories.

## Fix

`stat` and `access` find the program's own directory by each of its names, and `/proc/self` is a link to the process's ID. To open that directory still fails the job by name.

`/proc` itself and `/proc/self/fd` are left as where `/proc` is not mounted ([clients4-6](clients4-6-proc-by-own-pid.md)), since a library that finds those goes on to list them. `/proc/thread-self` is a directory, and no link.

**A later fix** (522df4ae) lets a job find `/proc`, `/proc/self/fd` and `/proc/self/task`, and list the last two. `/proc/thread-self` is a link. To list `/proc` or `/proc/self` fails by name, since the jail lacks most of their entries.
`check/bugs/fixed/proc-fd-directory-is-missing.sh` now passes.

## Test

`TestAProgramFindsItsOwnDirectoryInProc`. Without the fix: `stat of /proc/self gave -2`. The tester's script passes, and is `check/bugs/fixed/own-directory-in-proc.sh`.
A Python model with NumPy and netCDF, which resolves six paths in `/proc/self` with Python's `realpath` and with C's, gave the native answers.

## Cost

The states of a program that resolves such a path differ. One that finds the directory, and only then opens a file there which the jail lacks, now fails by name. It used to take another way than at home. No real program was seen to do that.

## Attempt to break it

An independent tester compared 77 answers of Python about 15 paths with a native run's. Three differ, where 31 did at 50c21cca: [break-verify8-2](break-verify8-2-more-links-in-proc.md).

Another, on f4b78dbc, ran 24 Python members that ask about `/proc`. None that was right at 50c21cca is wrong now, and nine more are right. Two that found the directory and then opened what the jail lacks failed by name, as the cost says.
`samefile` of the two names is now silently false, where it raised an error (break-verify8-2). The directory's mode is 755 and not 555, `readlink` answers for `/proc/self/`, and `/proc/0PID` exists. `/proc/self/task` is still missing.
