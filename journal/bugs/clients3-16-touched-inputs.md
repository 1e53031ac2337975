# A saved output, or a file dated 1970, did not have its own time

Ids: clients3-16
State: fixed
Found by: an independent tester of the clients, on 00d50ebd

## How it showed

The lab touched last night's saved restart files. Its jobs still took them for older than the spin-up, though the trial did not. And a file dated `@0` was the newest of all. `exec` exited 0 both times.

## Cause

A saved output is taken from the cluster, which dated it by the end of its job. A time of zero stood for none, and one in the next 18 hours for an output's rank.

## Fix

`exec` dates the cluster's copy as the lab's is. If the saved files are no longer a second apart, it sends the lab's copy, and says which output that is, so alarms are still passed on.
Both clients store a time of those 18 hours with an offset, which the jail takes off.

## Test

`TestASavedOutputHasTheTimeOfTheLabsCopy` and member 7 of the script `later_members` failed without the fixes. The tester's two cases pass. Python's offset has no test of its own.

## Cost

A saved output of which only some files have been touched, or removed, is uploaded again. Go's `File` has one more field.

## Attempt to break it

An independent tester, on 707707ae, reran the script, which passes, and read the change. Nothing else was tried.
