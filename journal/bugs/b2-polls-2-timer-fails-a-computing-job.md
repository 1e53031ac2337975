# A tick of its own timer failed a job whose queue was full

Ids: b2-polls-2
State: fixed
Found by: an independent attempt to break the fixes of the jail's clock, on e944b64a. No release had it.

## How it showed

The same loop as in b2-polls-1 made the job count as starved, so the next signal failed it for want of memory.

## Cause

The fix of b2-sleeps-4 doubled every full queue once a rank had polled for a while, even if the job was advancing. A long blocking send waits at home too, and needs no such help.

## Fix

A job that is advancing gets that help only for a send that a real MPI would not wait for.

## Test

The case "busy receiver" of `TestARankThatWaitsBesideASleeperSeesWhatItWouldAtHome` failed first. It has no timer, so only the tester's script showed b2-polls-2.

## Cost

None. A stream of short or nonblocking sends beside such a loop can still take the memory, and then fails by name.
