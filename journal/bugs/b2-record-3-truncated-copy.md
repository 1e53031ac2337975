# A truncated output was neither called lost nor computed again

Ids: b2-record-3
State: fixed
Found by: an independent check of clients' requests against the promises, on 88c8937c

## How it showed

The only copy of an output of 3 MB lost its last 4 KiB. Every download failed, while `wait` exited 0. Emptied copies on both survivors also kept a replaced node `recovering`.

## Cause

A node serves ranges unchecked, and hashes its copy when a reader asks. Readers asked after wrong bytes, but not after a wrong length, and never for a copy of up to 1 MiB.

## Fix

The one fetcher asks for that check after a wrong length too, at any size, and then reads again. An empty copy, which Go's server sends with status 200 whatever the range, counts as a wrong length.
A node that meets EIO while it sends a range checks its copy unasked.

The rule is the same for every reader: it only reports, and the holder's own hash decides. The checks that one party causes share a quarter of the cores.

## Test

In `internal/storage/blob`, `TestACopyOfTheWrongLengthIsReplacedDuringADownload`, `TestASmallCopyThatIsCutShortIsNoticedByADownloadThatGoesOn` and `TestANewNodeDoesNotWaitForABlobWhoseCopiesAreAllCutShort` failed first.
`TestACallerWhoIsWrongAboutTheLengthRemovesNoCopy` guards the rule. The tester's script passes. No test covers EIO in a range.

## Cost

A caller who gives a wrong size costs the node one hash of the blob. A client of an earlier release still does not ask, so its node finds out at the daily check.

## What else was tried or weighed

The tester proposed that the node compare its copy's size with the ledger's. That would be a second way to report, would read the ledger for each range that a peer asks for, and would fail on a node whose ledger is behind.
Our first version took status 200 in answer to a check for an outage. `TestDownloadDoesNotBelieveTheServer` caught that.

## Attempt to break it

An independent tester: Its script passes. An output was damaged in nine ways (flipped, cut, emptied, lengthened, zeroed, removed) on a lone node and on two of three nodes. It always came back right, at most after one wait.
