# A private mapping misses a write, and `PROT_NONE` leaves a stack readable

Ids: b2-known-20
State: open
Found by: an independent test of the jail

## How it showed

A process writes through a shared mapping, and reads the old bytes through its private one. Another runs code on a stack that it has closed, which crashes at home.

## Cause

The jail has a copy for each mapping, and sees no write to memory. A translation must be able to read code.

## Fix

None. [Earlier attempts](break-jail2-5-what-a-trial-left.md#what-is-left) were built and undone.

## Test

`TestKnownBugAPrivateMappingMissesAWriteThatIsNotYetStored` and `TestKnownBugAStackThatMayHoldCodeCannotBeClosed` are expected to fail.

## Cost

None.

## What else was tried or weighed

- To fail a process that has both mappings turned away the corpus's `mapped`, which is right today.
- To store the shared pages at every system call would still miss a loop that makes none. It was not built.
- The host could map one page at both addresses, for a private mapping that is never writable. That would be exact, but a state and both twins must then know of such pages. It was not built.
