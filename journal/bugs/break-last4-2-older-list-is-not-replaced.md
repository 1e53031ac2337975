# An older list of revoked tokens is not replaced by the newer one

Ids: break-last4-2
State: fixed
Found by: an independent tester, who tried to break the fix of break-last3-3, on 019144e5

## How it showed

A lone node with no bucket kept its notes in `DIR-notes`, which had a list of revoked tokens. After a backup, it ran once without that folder, and another token was revoked. The new list went beside the configuration.
The node then ran with the folder again, and wrote its note there, but not the list. Later the configuration's folder was made again, as with a container, and the backup was restored by a user who did not have
the file that `token revoke` keeps. The second token worked again, in 3 runs of 3. If `DIR-notes` had no list before, it stayed revoked. It also shows without the fix of break-last3-3.

## Cause

`offdisk.ReadFile` copies the newest list only to a folder that has none. One that has an older list keeps it until the list changes.

## Fix

Each start joins the lists of all folders, and writes the result to each ([the rule](../joining-notes.md)). An earlier trial copied the newest list over older ones, and was dropped, since a rehearsal's list could then have replaced the real one.

## Test

`TestTheListsOfRevokedTokensInAllFoldersAreJoinedAndCopiedToEach/volume`. Without the fix, the token works. The tester's script passes.

## Cost

See [the rule](../joining-notes.md#cost).

## Attempt to break it

An independent tester read the rule, and reran the script on 196fde08 with the fix of operator3-19. It passes. No other clock or set of folders was tried. [Their restores and restarts](../runs/tester-break-storage4.md) found one fault, with a bucket.
