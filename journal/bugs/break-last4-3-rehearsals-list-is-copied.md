# A rehearsal's list of revoked tokens is copied into the real node's folder

Ids: break-last4-3
State: fixed
Found by: an independent tester, who tried to break the fix of break-last3-3, on 019144e5

## How it showed

As in [break-last3-2](break-last3-2-rehearsal-shares-the-notes.md), a rehearsal shared a state folder on a tmpfs with a real lone node, and revoked a token. The real node, which had no list yet, was started once, and refused its disk.
The tmpfs was emptied, and it served again, with no `--lost`. But a later, real restore revoked the token that only the rehearsal had revoked. That showed in 3 runs of 3, and not with the state folder on a disk.

Without the fix of break-last3-3 the token stayed active, in 2 runs of 2, so **that fix caused it**.

## Cause

A node copies the newest list that it finds into its own folder, if that has none. It cannot tell a rehearsal's list from its own, so that list now outlasts the tmpfs.

## Fix

That of [break-last3-2](break-last3-2-rehearsal-shares-the-notes.md). The real node no longer reads the rehearsal's list.

## Test

The test of break-last3-2 goes on to a real restore, after which the token must work. The tester's script passes.

## Cost

See [the rule](../joining-notes.md#cost).

## Attempt to break it

An independent tester read the rule, and reran the script on 196fde08 with the fix of operator3-19. It passes. No other clock or set of folders was tried. [Their restores and restarts](../runs/tester-break-storage4.md) found one fault, with a bucket.
