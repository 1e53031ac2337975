# The first night after an upgrade lost older nights' files

Ids: b2-upgrades-1
State: fixed
Found by: an independent test of upgrades, on f095d7c4

## How it showed

88c8937c ran two nights. The first wrote `grid`, and the second only read it. The third, after the upgrade, started cold and exited 0.

## Cause

An output of that release has no record, and was taken for all that the member has.

## Fix

At first `exec` followed the old memos back, and stopped if the trial looked in vain for a name that an older output had. That missed listings, later members and removals, and `sweep` had nothing.

Now both commands refuse a night with no record, unless `--take` says what to go on with. `--take .` is all of its files. The search is deleted.

## Test

`TestANightWithNoRecordGoesOnOnlyAsTheLabSays`, in `cmd/twinstep`, failed on 810e1c4c.

## Cost

Every chain from a release before 88a5a826 is refused once, also one that would have been right. Nothing stored tells those apart. A night that `submit` has saved is known for such a one only while the cluster has its program.

## What else was tried or weighed

To hand the older files on unasked would bring back those that a night has removed, such as a lock. The first version also refused a model that writes two restarts in turn.

## Attempt to break it

An independent tester: The refusal held on a second try, with a moved chain, an added member, and an old night that ended after the upgrade. A file in a subdirectory (b2-anew-1) and a file that replaced one of the lab's (b2-anew-3) are still lost with exit 0. The advice to use --file lasts one night, and the next starts cold (b2-anew-2).
