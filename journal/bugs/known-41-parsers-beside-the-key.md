# A node reads outputs and indexes in the process that holds the CA's key

Ids: known-41
State: no bug found; nothing changed
Found by: the review of 7d183a9, in its reading of the known limits

## What was read

A node parses a worker's output and a submitter's index in its own process. A confined child that was taken over could forge findings on its program, and fill the disk.

## Why it is no bug

Neither can happen without another bug, and none is known. The parsers (`protocol/chunk`, `content`, `trace` and `referee`) use no `unsafe` and no C. A mistake in them
could give a wrong finding or a panic, but cannot read the key. A child could give the same wrong finding, so moving them there would only contain a panic.
`FuzzCheckOutput` and `FuzzAPackGivesOnlyTrueChunks` ran for another 40 s each, and found nothing.

The child is the referee of its program, so whoever controls it controls those findings. No confinement can change that. [The threat model](../../docs/internals/jail.md#the-confined-child) says both.

## Attempt to break it

An independent tester checked the argument by reading, and agrees: this is a missing second line of defence, and no bug. The four packages
have no `unsafe`, but the protobuf library and the hash functions that they call do use it, or assembly. So "cannot read the key" rests on
those too.
