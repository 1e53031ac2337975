# A job of one second never ended if it polled for a child that slept

Ids: b2-jail-6
State: fixed in part
Found by: an independent test of the jail, on 88c8937c

## How it showed

A parent looped on `waitpid(WNOHANG)`, and its child ran `sleep 1`. After 150 s the job still ran.

## Cause

A system call took no time, and the clock jumped only if no thread was ready.

## Fix

A call takes 100 ns, and [the clock jumps](../when-the-clock-jumps.md) over a loop of polls that repeats itself.

## Test

`TestTheClockJumpsOnlyOverALoopThatRepeatsItself` polls for a child, a file and a pipe. Without the fix it had not ended after 1,000 steps.
`TestKnownBugALoopThatCountsItsPollsIsSlow` shows what is left, and is expected to fail.

## Cost

A loop that counts its polls, or opens and reads a file in each, gets no jump. It needs ten million calls for each second of the sleep, which take minutes.
The loops of bash and Python are of that kind: they change some memory in each pass. Neither had got through a sleep of 5 s after 150 s, on an overloaded machine.

## What else was tried or weighed

To jump when only memory is unchanged would end a counted loop at its `timeout`. To count `sigprocmask` as a poll was built for bash, and did not help.

## Attempt to break it

An independent tester: Polling jobs had the same states when restored at every second step, and the same outputs on a cluster with a worker that was restarted. The jump wrongly passes a sender whose queue could grow (b2-sleeps-4), and a signal that is pending for a spinning thread (b2-sleeps-6).
