# A cure sent the workers a directory that the lab had never named

Ids: break-client3-1
State: fixed
Found by: an independent tester of the last fixes to the lab's commands, on 68ac7950, from the lead of the tester before

## How it showed

`exec -- ./m '../n1/{1..3}/r'` first sent `../n2/2/r`. Members 2 and 3 failed for want of their files, and the cure sent all six files of `../n2`, though no member read any. They were listed
among what is sent, and `exec` did not wait. ace4183 did the same, in the form of the case in which `../n3` exists and only `../n2/2` is sent.

## Cause

The guess changed the number in `n1` too, and recorded `../n3` as missing. The cure tried member 3, and guessed member 2's version of that missing name. That was a directory, and a guess included all that it held.
The fix of [client-22](client-22-guess-changed-the-folders-path.md) had spared only the way to the command's own folder.

## Fix

A guess that leads to a directory sends nothing, except in `--out`, where no cure could find it later. A guess also leaves alone the directory with which an argument begins for all members, so this case needs no cure.

## Test

The script `guessed_siblings`, which found `n2` among what is sent without the fix. The first case now sends its three files and no other.

## Cost

A member that reads from a directory where the tried member found nothing needs a cure.

## Attempt to break it

An independent tester, on 7f5ba05d. The first case sent its three files, also by way of a link. No directory was sent. `--hide` of a guessed file, of its directory or of a link's target kept it at home.
Where the first member's directory was missing, the cure gave the right outputs: in `/tmp`, in the home directory, beside the folder, and among an earlier night's outputs on a cluster. With 12 such members a repeated `exec` ran nothing,
and noticed a changed file. But single files of `n2` were still sent after `--in=`, inside the folder, and for an argument that does not vary: [break-client4-1](break-client4-1-guess-changed-a-named-path.md).
