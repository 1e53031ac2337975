# A time of access that a job sets is dropped

Ids: b2-mutes-2
State: open
Found by: an independent test of the jail and of silent liars, on aa810495

## How it showed

After `touch -a`, `ls -tu` picked another file than at home, and `exec` exited 0.

## Cause

No file has a time of access in the jail, and `setTime` ignores the one that it is given.

## Fix

Not built. It cannot be refused, since `cp -p` and `tar` set it too.

## Test

`TestKnownBugATimeOfAccessIsDropped` in `cmd/twinstep`.

## Cost

None yet.
