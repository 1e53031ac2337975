# Nodes that all had old or empty disks served a caller who had no mark

Ids: known-44, known-26, checker-2
State: fixed unless the machines' notes are lost or rolled back too, and no bucket has a later one
Found by: the review of 7d183a9, in its reading of the known limits; and the independent check of the promises

## How it showed

Every node came back with an old disk. A caller who had never used the cluster was shown the old state, and had new writes confirmed. That broke rows B1, B15,
B16, D1 and D39, in `all_disks_old_one` and `all_disks_old_three`. Empty disks founded a new cluster, and a copy of a lone node from before its cluster grew served as the whole.

## Cause

All that a node knew was on its disk. The earlier fixes, [promises-8](promises-8-lone-node-on-an-old-disk.md) and [core-5](core-5-every-disk-old-or-empty.md), only asked the callers.

## Fix

A node notes its ledger's history and last applied entry in a file outside its data directory. It does so before each answer, and every second, so one machine's note is
enough. The file is in `DIR-notes` if that exists, or beside the configuration, or else in the user's state folder. At the vote gate the notes travel with the reports, and the nodes wait for the operator if:

- no log reaches a note. That covers the copy from before the growth too.
- every disk is empty, and a node has a note, or `init` was over a day ago. The second needs no note, so it covers new machines.
- a disk is from before a restore, and something has been written to the restored ledger. Until then, a rehearsal can be taken back.

`--lost` with a majority overrules all three. The code is in `internal/storage/replica/note.go`.

Two other designs were weighed, and not built. A flag or a file that founding uses up would also close the first day. But a service file and a Kubernetes secret
would keep it for ever, and one command would no longer serve every start. A note that is stored in the bucket before each answer would make every write wait for the bucket, and none could be made while that is down.

**A second fix** copies the note there in the background. The leader stores it every 5 s if it has changed, signed, as `note.HISTORY`. Each node reads those at its start, and heeds them as it does
[notes of another address](../joining-notes.md). So old images of whole machines, and old or empty disks in new ones, now wait for the operator if the cluster has a bucket.

**A third fix** is for a bucket that was down at the start. The leader used to replace its note unread once it was back. The note now has the latest [mark](promises-8-lone-node-on-an-old-disk.md), and such a leader first checks that as it would a caller's.

## What is left

Suppose that the disks *and* the notes of all nodes are rolled back together, that no bucket shows more, and that the caller has no mark. Then every byte that the nodes can read is as it would be if a sound
cluster had been switched off when the images were made. That cluster must start by itself, so this one does. The same holds for old disks in new machines, which look like disks that were moved, and for new machines on the first day, which look like
the first start. **No fix can tell these apart.** The first caller with a mark still stops such a cluster. A node with no folder to write in has no note, and says so.

A bucket shows no more if the images lack only the last few seconds, or if it was down during the writes that they lack, or for as long as it has been down since the start. In each case the argument is the same.

The clock does not help, since it reads the same in both cases. To wait for the operator when every note is over a day old would stop *every* cluster that was off for a weekend, and would still
pass last night's images. To wait until the bucket answers would likewise stop every cluster that restarts during an outage of its bucket. Each gives up the start with no operator, and detects nothing. Neither was built.

## Test

`cmd/twinstep/notes_test.go`. With the gate ignoring the notes, its four tests of the rules above fail with `a node serves from the wrong disk`. Both scenarios now pass, as they were.
`TestKnownBugAnOldImageOfTheWholeMachine...` and `TestKnownBugACopyOfTheLoneNode...` remove the notes, and show what is left. That includes a token that was revoked after the image was made, which works again.
The reproduction of known-2 writes to a restored ledger with the real configuration file, and then goes back to the real disk, which now waits. A copy of it that
rehearses with a copy of that file passes, for a restored disk and for an empty one.
`TestTheBucketShowsThatWholeMachinesAreOldImagesOrNew` is that of the second fix. Without it: `a node serves from the wrong disk`.
`TestABucketThatWasDownAtTheStartShowsLater...` fails without the third fix.

## Cost

The third fix makes the bucket's note about 600 bytes longer.
The second fix stores up to one small object in 5 s, and delays a start by up to 10 s if the bucket does not answer.
An answer that shows a new entry waits for one more fsync, which callers share. That was not measured. A node that cannot write its note answers no call.
A cluster must be started within a day of `init`, and one with older files, or with none of this version, takes `--lost` to be founded. So does starting afresh with the same files, and going back
to the real disks after a rehearsal that used their files and wrote something. Older builds refuse the configuration's new field, `found_by`.
The service has a second state folder, and the StatefulSet a second volume, for which an existing one must be made again.

## Attempt to break it

An independent tester, on 8c6bdd84, killed every node at once under load, 72 times for a lone node and 56 times for three. Of the three, one came back empty, old or without its note in three rounds of four.
No start was refused, and none of 3,201 confirmed batches was lost. These worked as the documents say: restores, growth, replacing each disk in turn, a lost majority, a rehearsal at other addresses, a late
first start with `--lost`, and a node of three whose note hung. Three things did not:

- The advised `--lost 1,2,3` [gave up a batch that one disk still had](break-storage2-1-lost-dropped-the-newest-disk.md).
- A node [answered no call once its configuration had been moved away](break-storage2-2-configuration-moved-away.md).
- After a start by hand with `--lost`, [the service still refused the disk](break-storage2-3-lost-by-hand.md).

systemd and Kubernetes were not run. Two leads were only read. A note beside a configuration on a tmpfs is lost at each reboot, with no warning. And the note of a restored
ledger counts only on a node that has a disk from before the restore, so it stops nothing if that node's disk is empty and the others have lost their notes.

Another read the argument in "What is left", on 18ce5f0. **It holds for a cluster with no bucket**, if that must start by itself after all its nodes have been down. It does not hold as it is worded, and two fixes are left to try.

- The nodes can also read the bucket, which is a witness outside the machines. A note there need not be stored before the answer to be of use. One that is copied in the background, as the list of revoked tokens is, proves that the disks are
  old whenever it is ahead of them. That would catch every image that is over a few seconds old, and old or empty disks in new machines, and no write would wait. A start would wait for the bucket.
- They can also read the clock. If every note is over a day old, the nodes could wait for the operator, as empty disks do. That would stop last week's images, and would cost one command after a real outage of that length.

The first of those has since been built, and "What is left" answers the other. The second fix: an independent tester [attacked it](../runs/tester-break-storage4.md) on 707707ae, and found [break-storage4-1](break-storage4-1-restore-taken-back.md). Another found [operator3-19](operator3-19-image-from-before-a-restore.md).

The third fix: an independent tester, on ee0e61e6, started one node, and three, while the bucket was frozen. That was after a rehearsal at other addresses that shared it, after a restore, when that was taken back, and after a new founding.
No sound node stopped.

Another, on 977e5f3b, found that [a restart forgot the unread note](break-storage9-1-restart-forgot-the-unread-note.md).
