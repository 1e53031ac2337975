# A file from a fast clock hides one that was written while its folder was away

Ids: break-last5-1
State: fixed
Found by: an independent tester, who tried to break the fix of break-last4-1, on 141cd9e5

## How it showed

A lone node ran once with its clock two hours ahead. The clock was set right, and for one run `DIR-notes` was missing, as if a volume were not mounted. Then it was back.

- If that run came straight after the one with the fast clock, the node later served from a disk that lacked the batch which that run had confirmed. The caller had no mark.
- The same happened with a run in between, if the fast clock's note was beside the configuration, and `DIR-notes` was made afterwards.
- A token was revoked under the fast clock, and the node then ran with a right one. A second token was revoked in the run without the folder. After a restore from a backup made before that,
  with every folder in place, **the second token worked again**.

Each showed in 3 runs of 3, and not with a right clock. All three show on 019144e5 too, so the fix of break-last4-1 did not cause them. The first and the last were also run on bcc244f8, and show there.

## Cause

A run that cannot see a folder stamps by the clock, so its files lose to any there whose stamp is still ahead. The fix of break-last4-1 brings a stamp back only when that file is written again,
and no other folder has a stamp that is ahead. The list of revoked tokens is written only when it changes.

## Fix

[The notes are now joined, and no clock orders them](../joining-notes.md).

## Test

`TestANoteFromAFastClockDoesNotHideOneThatWasWrittenWhileItsFolderWasAway` and `TestTheListsOfRevokedTokensInAllFoldersAreJoinedAndCopiedToEach/both`. Without the fix: `a node serves from the wrong disk`, and the token works.
`TestNoOrderOfFoldersRestoresAndOldDisksHidesANote` checks the rule. The tester's scripts pass in all three cases.

## Cost

See [the rule](../joining-notes.md#cost).

## Attempt to break it

An independent tester read the rule, and reran the script on 196fde08 with the fix of operator3-19. It passes. No other clock or set of folders was tried. [Their restores and restarts](../runs/tester-break-storage4.md) found one fault, with a bucket.
