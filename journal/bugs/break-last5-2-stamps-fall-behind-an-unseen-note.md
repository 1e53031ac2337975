# Stamps fall behind an old note from a fast clock, in a run that cannot see it

Ids: break-last5-2
State: fixed
Found by: an independent tester, who tried to break the fix of break-last4-1, on 141cd9e5

## How it showed

A lone node ran with its clock two hours ahead, and kept its note beside its configuration. The clock was set right, `DIR-notes` was made, and the node confirmed a second batch.
It confirmed a third in a run with another copy of the configuration, which had no note beside it. With the first copy back, it was started on a disk that lacked the third batch, and served a caller who had no mark.

That showed in 3 runs of 3, and not with a right clock. On 019144e5 the node refused the disk in 3 runs of 3, so **the fix of break-last4-1 brought it back**. It also shows on bcc244f8, before the fix of break-last3-1.

## Cause

The stamps in `DIR-notes` were ahead, so as to follow the note that was left beside the configuration. A node no longer follows the stamp in its own folder. So a run that cannot see
the old note stamps by the clock, and the old note wins once it is seen again.

## Fix

[The notes are now joined, and no clock orders them](../joining-notes.md). Undoing the fix of break-last4-1 would only have traded one case for the other.

## Test

Those of [break-last5-1](break-last5-1-unseen-stamp-from-a-fast-clock.md), in which an old note with a later stamp is seen again. The tester's script passes.

## Cost

See [the rule](../joining-notes.md#cost).

## Attempt to break it

An independent tester read the rule, and reran the script on 196fde08 with the fix of operator3-19. It passes. No other clock or set of folders was tried. [Their restores and restarts](../runs/tester-break-storage4.md) found one fault, with a bucket.
