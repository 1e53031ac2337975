# The list of revoked tokens is not copied again to a tmpfs that was emptied

Ids: break-last3-3
State: fixed
Found by: an independent tester, who tried to break the fix of break-last2-1, on 0ad66644

## How it showed

A lone node with no bucket had its configuration on a tmpfs, and its state folder in what stood for a container. A token was revoked after a backup. The tmpfs was made again, as at a reboot, and the node ran on with
the same state folder. It wrote its note to the tmpfs, but not the list. Later the backup was restored with a new state folder, by a user who did not have the file that `token revoke` keeps.
The revoked token worked again, in 2 runs of 2. Without the reboot it stayed revoked. The commit before 6cbce3bc fails too. No real container was used.

## Cause

`Keeper.Save` writes the list only if it differs from what was read, from whichever folder. So a folder that lacks it does not get it until the list changes.
By reading, that holds for a new state folder or a new `DIR-notes` too. A full tmpfs also got no copy of the list, and the revocation was confirmed.

## Fix

When the list is read, as at each start, it is copied to the node's own folder and its spare one if they lack it. The copy keeps its stamp. A tmpfs that is full still gets no copy.

**That fix has since been replaced.** [The notes are now joined, and no clock orders them](../joining-notes.md). The test is now `TestTheListsOfRevokedTokensInAllFoldersAreJoinedAndCopiedToEach`, and the tester's script still passes.

## Test

`TestAFolderThatLacksAListGetsItWhenItIsRead` failed without the fix. The tester's script passes.

## Cost

A list that is not the node's own is copied too. See below.

## Attempt to break it

An independent tester, on 019144e5, reran the script, which passed. Without the fix, the script and the new test failed. The fix changed no existing test. Only lone nodes were run, and no real container. Two things were found:

- As before the fix, [a folder that has an older list](break-last4-2-older-list-is-not-replaced.md) does not get the newer one.
- The fix makes [a rehearsal's list outlast the tmpfs](break-last4-3-rehearsals-list-is-copied.md) that it shared with the real node.

The second fix: an independent tester only read it, on 707707ae, and found no fault.
