# A retake waited behind the hearing of another dispute

Ids: b5-dispute-1
State: fixed
Found by: [the large night at its true sizes](../runs/the-large-night-at-true-sizes.md#disputes)

## How it showed

A machine flipped a bit late in a run of 4 GiB. It had finished its answer after 326 s, and 169 s later there was still no verdict. No state moved, and no node logged anything.

## Cause

A retake needs no run, but it took a place for its job's whole memory, for the search for hidden state. A node of 32 GiB has 8 GiB for the referee, which is one such place.
Two of the three nodes were hearing a lie during all of those 169 s, the second [for no reason](b5-dispute-2-two-nodes-heard-one-state.md).

That night's record does not say which node the machine attended. So this cause fits all that was seen, and is reproduced in a test, but is not proved for that run.

## Fix

If the program's trial used 1 GiB or more, a retake waits 3 s for its place, and is then judged with no search. The search has only 3 s, in which such a state can hardly be filled. A flaw that an earlier search has found still counts.

## Test

`TestARetakeDoesNotWaitForTheHearingOfALargeState`, in `internal/coordinator/verifier`, failed first. `TestARetakeWithNoRoomMakesNoSearchButHeedsAnEarlierOne` is in `internal/sandbox`.

## Cost

None that was found. The retake of a smaller state still waits behind a large hearing.

## Attempt to break it

Our first form skipped the search at any size. An independent reading objected that an attacker could then turn the search off, by keeping the line full. It is a second chance for a slow worker whose own search has run out of time.
With the size from the lab's trial, no worker can choose that path.
