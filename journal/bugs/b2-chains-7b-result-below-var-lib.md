# In an image, a result written below `/var/lib` was lost

Ids: b2-chains-7b
State: fixed
Found by: a test of what an earlier fix had left open

## How it showed

The write to the lab's `/var/lib/ocean` failed in both runs, and `exec` exited 0.

## Cause

All of `/var/lib` counted as the image's.

## Fix

A directory there that the image lacks is the lab's, with the guards that `/mnt` has. One in which the image has files is all the image's.

## Test

`TestNoResultBelowVarLibIsLostBesideAnImage`, in `cmd/twinstep`. Its case was an expected failure before.

## Cost

A program that reads the state of software which only the lab has is refused, until that is included or hidden.

## What else was tried or weighed

To merge the directories that both have would mix two databases of packages. `/usr` and `/etc` stay the image's for that reason.

## Attempt to break it

An independent tester: Only regressions were sought. Reads of /var/lib/dbus/machine-id and of a missing file there still pass. A listing of /var/lib is now refused, with advice to include the host's own state.
