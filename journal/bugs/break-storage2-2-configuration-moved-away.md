# A node answered no call once its configuration had been moved away

Ids: break-storage2-2
State: fixed
Found by: an independent tester, who tried to break the fix of known-44, on 8c6bdd84

## How it showed

The directory that `init` wrote was put in a safe place while a lone node ran. Every call then failed, though `/readyz` said ok, and `cluster status` showed a leader.
It showed in one run of one. The control passed, and so did ace4183.

## Cause

[The note](known-44-notes-off-the-disk.md) was in that directory, and the node chose its folder only when it started. Only its log and its answers told of the failure.

## Fix

If a write fails, the note and the list of revoked tokens move to the next folder that works. A node looks in all of them at its next start.
If none works, that is an outage, which `cluster status`, `/readyz` and the alerts show.

## Test

`TestANodeServesAndGoesOnNotingWhenItsConfigurationIsMovedAway` and `TestANodeThatCannotWriteItsNotesSaysSo` fail without the fix. The tester's script prints `the node serves`.

## Cost

If there is no other folder, the node makes the one that was moved away again.

## Attempt to break it

An independent tester, on c713481f, reran the script, which passed. When the folder was brought back with `cp -rp` and the disk was old, the node refused it.
But [with `cp -r` it served](break-storage3-1-old-note-copied-back.md). The outage was only read.
