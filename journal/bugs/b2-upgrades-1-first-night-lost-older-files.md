# The first night after an upgrade lost older nights' files

Ids: b2-upgrades-1
State: fixed in part
Found by: an independent test of upgrades, on f095d7c4

## How it showed

88c8937c ran two nights. The first wrote `grid`, and the second only read it. The third, after the upgrade, started cold and exited 0.

## Cause

An output of that release has no record, and was taken for all that the member has.

## Fix

`exec` follows the old memos back. If the trial looks in vain for a name that an older output has, it stops and asks whether the file is still to be there. So it does for a missing directory above such a name, and for a file of the lab's that an older night has rewritten. To write a file from its start is not to look for it.

Open: a file that only a listing, a later member or a later night would find, and a file of the lab's that an old night has removed. Nothing recorded that removal.

## Test

`TestTheFirstNightAfterAnUpgradeAsksAboutAnOlderFileThatItLooksFor`, in `cmd/twinstep`. The tester's script failed before, and meets the refusal. `TestKnownBugAFileThatAnEarlierReleasesNightHasRemovedComesBack` shows the last case.

## Cost

A right chain is refused on that one night if it looks for a file that an old night wrote and a later one removed, or looks before it writes over one.

## What else was tried or weighed

To hand the older files on unasked would bring back those that a night has removed, such as a lock. The first version also refused a model that writes two restarts in turn.

## Attempt to break it

An independent tester: The refusal held on a second try, with a moved chain, an added member, and an old night that ended after the upgrade. A file in a subdirectory (b2-anew-1) and a file that replaced one of the lab's (b2-anew-3) are still lost with exit 0. The advice to use --file lasts one night, and the next starts cold (b2-anew-2).
