# `poll` says that a descriptor which the lab had is closed

Ids: break-labs-4
State: fixed
Found by: an independent tester of the latest fixes

## How it showed

With `3<FILE`, member 2 asked `poll` whether there was input, got POLLNVAL, and ran on its defaults. `exec` exited 0. 7d183a9 does the same.

## Cause

A twin of clients-2. Its fix does not reach `poll`. `select` was not tried.

## Fix

`poll` took every error for a closed descriptor. It now passes on the failure that a read gets, and so does `select`, which had the same bug.

## Test

`TestPollAndSelectDoNotSayThatALabsDescriptorIsClosed`. Without the fix: `poll gave <nil>`, `select gave <nil>`. The tester's script passes.

## Cost

A program that polls descriptors to see which are open fails by name if the lab's shell has left one open.

## Attempt to break it

An independent tester, on e68189ea, reran the reproduction, which passes. `poll` of a descriptor that nobody had open still gives POLLNVAL, as at home. `epoll` was not tried.
