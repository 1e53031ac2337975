# A private page lost what the program had written to it

Ids: break-jail6-1
State: fixed in part
Found by: an independent tester of the second fixes of break-jail2-5, on 6586a969

## How it showed

A model kept a snapshot of a file: it mapped the file privately, and wrote to the page what the page already held. Then it changed the file through a shared mapping, and called `msync`.
The snapshot showed the new bytes, and `exec --jail-only` exited 0. A native run and 00d50ebd kept the old ones.

## Cause

The jail takes a private page that is still as its file for one that the program has not written to. The fix of [break-jail2-5](break-jail2-5-what-a-trial-left.md) applied that guess to a shared mapping's writes too.

## Fix

That fix is undone for private pages that may be written. It was worse than its bug: POSIX promises that such a page keeps its bytes, and leaves open whether an untouched one follows the file.

## What is left

The same guess is still made when `write` changes the file, as it was at 00d50ebd ([clients-9](clients-9-more-silent-differences.md)), and of a page that was written to and then made read-only.
A write of the same bytes leaves no trace in memory, so only a fault could show it. The second case comes from the fix of break-jail2-5. That part is kept, since a file that is only read through a private mapping is far more usual.
A fault was not built, for the reason in [break-jail2-5](break-jail2-5-what-a-trial-left.md#what-is-left).

## Test

`TestAPrivatePageKeepsWhatWasWrittenToItWhenASharedOneIsStored`. Without the fix: `it printed "7", want "0"`. `TestKnownBugAPrivatePageThatIsStillAsItsFileFollowsAWrite` and `TestKnownBugAPrivatePageThatWasMadeReadOnlyFollowsASharedOne` are expected to fail.

## Cost

An untouched private page that may be written misses a shared one's writes again, as at 00d50ebd.

## Attempt to break it

An independent tester read the change, and compared five cases on a cluster at 6487a682 with a native run. In each, a private page was written with the bytes that it had, and a shared mapping then changed the file.
The page kept its bytes after `msync`, after `munmap`, if it had been mapped read-only and then made writable, and if its neighbour was made read-only.
If the page itself was made read-only after the write, it showed 7 after `msync` where Linux shows 0, and `exec --jail-only` exited 0. That is the second case under [What is left](#what-is-left).
