# `select` found an epoll set always ready

Ids: b2-calls-8
State: fixed
Found by: an independent test of the jail, on 88c8937c; the random sequences and a reading found the rest

## How it showed

A set also missed a file that only another process still had open, and took a duplicate for the descriptor that was added. A socket had no POLLRDHUP, and no ECONNRESET when its peer closed with bytes unread. A new reader of a named pipe saw the hang-up of an earlier writer.

## Cause

An epoll set counted as a file on a disk, and its members were found through the caller's descriptors. The other states were not kept.

## Fix

`readyIn` serves `epoll_wait`, `poll` and `select`. A pair of sockets notes a reset, and a reader notes which writers came before it.

## Test

`TestRandomCallsAreAnsweredAsInLinux` in `internal/sandbox/jail/whole` showed it first, with seeds 32, 114 and 511.

## Cost

Three small fields in the state. To add one pipe to a set by two descriptors now fails by name. It used to get EEXIST, where Linux adds it.

## What else was tried or weighed

Linux returns events in the order in which they became ready. The jail keeps the order of descriptors, and the test compares them as a set.
