# A node's notes are joined, and never ordered by a clock

A node [notes what it has confirmed](bugs/known-44-notes-off-the-disk.md) outside its disk. It has up to three folders for that, and they come and go, so it may find several files.
It used to take the one with the latest time. Three patches to those times each moved the bug ([break-last3-1](bugs/break-last3-1-clock-set-back-between-notes.md), [4-1](bugs/break-last4-1-stamps-stay-ahead.md),
[5-1](bugs/break-last5-1-unseen-stamp-from-a-fast-clock.md)). No order can be right, since a run cannot order its file after one that it does not see.

## The rule

**Every note that a node can see counts, until a waiver that was made after it names it.** The code is in `internal/storage/replica/book.go`.

- A **note** is a history and a position in its log. Of two notes of one history, the further counts.
- A **waiver** says that the notes of a history, up to a position, are given up. A node makes one only at `--lost` with a majority, or when its disk's history has changed, as after a restore. It names only what the node then saw.
- Each file has all the waivers that its writer knew. A file ends another's note only if it has all of that one's waivers, and one more that names the note. So of two files that were written
  without sight of each other, both count.
- A log goes on in a term above every waiver of its history, so no waiver names a later write.
- The lists of revoked tokens are joined too. A token has ended if any list says so. Each start copies the joint list to the node's folder, and to each other one that has a list.
- In the user's state folder, which a rehearsal may share, a file's name has a digest of the node's address. Of another address's notes, a node heeds only what they say of its own disk's history, which
  is true whoever wrote it, and that the cluster has run. It takes none of their tokens. The bucket's notes count likewise, [unless one shows a restore at the node's address](bugs/operator3-19-image-from-before-a-restore.md). A node that has moved, or is alone and so may have, and that finds no other note, takes those files for its own.

So a node never serves from a disk that lacks a write which a note in its sight shows, unless the operator has given something up since that write. The one exception is a write to a disk that had *already* been given up,
in a run that could not see the waiver. That run was as [a new machine](bugs/known-44-notes-off-the-disk.md#what-is-left).

## What lost

| design | why not |
| --- | --- |
| A counter that rises with each `--lost` or restore | A run that does not see the highest counter writes a lower one, and is hidden. That is the clock's bug again. |
| The furthest position, and nothing else | It cannot compare two histories, so a note from before a restore would stop the restored disk for ever. |
| A version for each start | It is exact, but the list of earlier starts has no bound. |

## Test

`TestNoOrderOfFoldersRestoresAndOldDisksHidesANote` plays the real rules through random starts with any set of four folders, old and empty disks, restores, `--lost`, rehearsals and copied folders. It has no clock, since the rules read none.
It checks the sentence above, that the right disk serves if each change of disk saw every folder, and that one `--lost` always ends a refusal. It found two flaws in the first draft: a restore that was chosen after one note
excused another, and a log that went back to a waived history used its positions again. It then passed 120,000 seeds. CI runs 3,000.

## Cost

- If a restore or `--lost` could not see the folder with the latest note, the node refuses its right disk when that folder returns. The files cannot show which came first. One more `--lost` ends that, and loses nothing.
  Files of earlier builds are read, but have no waivers. So the same holds for one that was left in another folder before a restore.
- A note grows by about 100 bytes for each waiver. Earlier builds take such a note for damaged, and do not see the new names in the state folder.
- An operator's token that only a list from before a restore shows as valid is taken in by a later restore, if that list's folder was away at every start in between. The lists in the bucket were already read in that way.
- A rehearsal at the node's own address, as its user and with the state folder or its copy of the configuration on a tmpfs, still counts as the real node.
