# A model with a listening thread no longer ran

Ids: b2-pipes-2
State: fixed
Found by: an independent test of the jail's fixes, on ee4360d7

## How it showed

One thread waited in `MPI_Recv` while another called `MPI_Send`. The job failed by name, and 88c8937c gives the native output.

## Cause

The fix of b2-jail-12 refused every change to the lists of messages while another thread was in an exchange.

## Fix

If that exchange has no sends, a send makes a system call of its own and leaves the lists alone. Merely to drop the check would not do: the listener, when it wakes, takes every send on the list for sent.

## Test

`TestAThreadSendsWhileAnotherListens` in `internal/sandbox/jail/mpi` fails without the fix. The case that showed the bug passes. So do a copy with messages of 8 MB, and one with 200 messages in order.

## Cost

Beside a listener, a receive, a collective call, a synchronous send and a send to the same rank still fail by name. It takes effect in programs that are captured from now on.

## Attempt to break it

An independent tester: Its script was run again, and passes. An MPI_Isend of 4 MB beside a listener gave the native output. A barrier beside one fails by name, as stated, and did not end in 220 s on 88c8937c.
