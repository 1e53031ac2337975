# A private page lost what the program had written to it

Ids: break-jail6-1
State: fixed: such a job now fails by name
Found by: an independent tester of the second fixes of break-jail2-5, on 6586a969

## How it showed

A model kept a snapshot of a file: it mapped the file privately, and wrote to the page what the page already held. Then it changed the file through a shared mapping, and called `msync`.
The snapshot showed the new bytes, and `exec --jail-only` exited 0. A native run and 00d50ebd kept the old ones.

## Cause

The jail takes a private page that is still as its file for one that the program has not written to. The fix of [break-jail2-5](break-jail2-5-what-a-trial-left.md) applied that guess to a shared mapping's writes too.

## Fix

That fix is undone for private pages that may be written. It was worse than its bug: POSIX promises that such a page keeps its bytes, and leaves open whether an untouched one follows the file.

**The second fix** undoes it for a page that was ever writable too, for the same reason. The first had left a page that was written to and then made read-only, which is how a program takes a snapshot.

## What was left

This was closed later, by [one rule for all private pages](../private-mappings.md), which also replaced the tests below.

The same guess is still made when `write` changes the file, as it was at 00d50ebd ([clients-9](clients-9-more-silent-differences.md)). A write of the same bytes leaves no trace in memory, so only a fault can show it.

**That was built and run.** Private pages began read-only on the host. The first fault on each noted the page in the state, and the program went on. All three tests of this bug then passed, and those of break-jail2-5 but for a write that is not yet stored.
It was undone for two reasons:

- It made the state depend on the processor. `maskmovdqu` and `maskmovq` with a mask of zeros, and shifts by zero, write nothing, but faulted on this AMD processor. A program printed that, and the checking translation saw nothing wrong.
  Intel's manual leaves the first two faults to the implementation, and AMD's does so for every masked store, which compilers do use. Honest workers could differ, and one would be convicted.
- Writing to 20,000 such pages took 10.9 s for 0.05 s, on a busy machine.

To fail the job at such a `write` would turn away every program that reads its own writes through a private mapping, which is right today.

## Test

`TestAPrivatePageKeepsWhatWasWrittenToItWhenASharedOneIsStored`, and for the second fix `TestAPrivatePageKeepsWhatWasWrittenToItOnceItIsReadOnly`. Without its fix, each says `it printed "7", want "0"`. `TestKnownBugAPrivatePageThatIsStillAsItsFileFollowsAWrite` is expected to fail.

## Cost

An untouched private page that is or was writable misses a shared one's writes again, as at 00d50ebd. A state lists those pages.

## Attempt to break it

An independent tester read the change, and compared five cases on a cluster at 6487a682 with a native run. In each, a private page was written with the bytes that it had, and a shared mapping then changed the file.
The page kept its bytes after `msync`, after `munmap`, if it had been mapped read-only and then made writable, and if its neighbour was made read-only.
If the page itself was made read-only after the write, it showed 7 after `msync` where Linux shows 0, and `exec --jail-only` exited 0. That led to the second fix.

The second fix: an independent tester, on d7e9bb40, compared six cases with a native run. The private mapping was protected, partly unmapped, mapped again, replaced with `MAP_FIXED`, or writable in one page only, and its size was no whole number of pages. All agreed, and so did [one model](../runs/tester-break-jail8.md#disputes) that went through disputes.
