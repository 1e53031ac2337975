# A batch's deadline counts the leaders' time, and not the wall clock

This is about `submit --deadline`. The time that one run is allowed has [its own entry](deadlines.md).

The first version compared the leader's wall clock with the time of submission.
[An independent check](runs/independent-check.md) stepped that clock, and a batch with an hour to go ended within a second.
Unresolved is final, so that was a loss that no restart could mend. Now each leader adds its own monotonic time to an age
that it logs now and then. Time without a leader does not count, so a deadline can be late, and is never early by more
than one tick of 200 ms.
